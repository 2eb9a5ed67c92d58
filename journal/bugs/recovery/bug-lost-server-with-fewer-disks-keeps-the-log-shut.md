# A lost server that now had fewer disks kept the log shut

**Found** by an independent test of the fixes for recovery. `recover --lost server:0` exited 4 if that server ran with empty folders, and fewer than before.

**Cause.** The name stood only for the disks that the server offered, while the log also [awaits the recalled ones](bug-recover-skips-a-disk-that-the-file-omits.md).

**Fix.** The name stands for both.

**Test.** `a_lost_server_stands_for_the_disks_that_it_no_longer_offers_too`.
