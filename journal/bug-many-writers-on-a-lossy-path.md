# Dozens of writers on a lossy path wait for seconds (open)

**How it showed.** Heavy seed 11000726 breaks `majority-writes`. Its 32 writers send six wide over links of 100 Mb/s that lose 5% of the packets, with some chunks of 4 MB, while a server is wiped.
About ten of them have nothing settled for 4 to 6 s, and frames are dropped from their full buffers. Every write that was offered ends well, and no answer is wrong.

**Cause.** Not traced. It is older than the fix for [bug 78](bug-78-random-loss-passes-for-overflow.md): that workload, with seeds 1 to 8, failed on five at b1c0774, and fails on one at af8cc1d.

**Tried.** Nothing yet.

**Test.** `dozens_of_writers_on_a_lossy_path_wait_under_four_seconds` in crates/sim/tests/seeds.rs, which CI expects to fail.
