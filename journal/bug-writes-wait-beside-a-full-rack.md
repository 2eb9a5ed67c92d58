# Writes waited as long as one rack was full (open)

**How it shows.** In the simulator's seed 6007069, three of seven servers have full disks from 2.9 to 37 s, and others are full for moments until about 13 s. The writer then has nothing settled for 23 s, and is told `busy`.
Nothing is lost or wrong. It was the only failure in the 10,000 seeds from 6,000,000 on b0b232e, and 881a991 fails on that seed too.

**Cause.** Not traced. Two voters are still on full disks when the fault ends, and servers 2 and 5 say that they have room only at 47 s. The disks hold 3 MB, so those two may truly be full, and the checker may be wrong to expect writes.

**Fix.** None was tried.

**Test.** `writes_go_on_beside_a_full_rack_after_other_disks_were_full_for_a_moment` in `crates/sim/tests/seeds.rs`, which CI expects to fail.
