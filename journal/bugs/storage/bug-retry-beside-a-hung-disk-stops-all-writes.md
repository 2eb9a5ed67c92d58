# A retry beside a hung disk makes its server refuse all writes (open)

Found by an independent attempt to break [the fix for hung disks](bug-hung-disk-holds-up-writes.md).

**How it showed.** One of a server's two disks hangs, and the other takes the writes. Stored chunks are then put again, twice. Those retries fail, and so does every later write, until the disk is given up after 60 s.

**Cause.** By reading, the note of a chunk that is written again ends only once every other disk has freed its copy (`DiskSet::take_outcome`). The next write of that chunk waits behind the note, and one write that waits for long makes the server `busy`.

**Fix.** Open. No fix has been tried. The note could end without the stalled disk, but that disk's `Free` must then never run after a later claim of its copy.

**Test.** `the_note_of_a_retry_waits_for_no_stalled_disk` and `scripts/repro/retry-beside-a-hung-disk-stops-all-writes` are expected to fail.
