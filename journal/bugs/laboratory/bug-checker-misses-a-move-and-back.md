# The checker missed that a drained copy had left and come back

**How it showed.** Seed 22001406 broke `holder-serves`, at bdf74079 too.

**Cause.** A short drain moved a copy off the only server that the reader could later reach, and it was moved back after the faults. The history had generations 1 and 3, with the same holders.
The simulator's log shows generation 2, without that server. So `unavailable` was right.

**Fix.** A drained holder is not demanded if a generation after the acknowledged one was never seen.

**Test.** `a_drained_copy_may_have_left_and_come_back_only_in_a_generation_that_nobody_saw` in lab/check/tests/known_bad.rs.
