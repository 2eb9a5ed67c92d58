# A series' replay said `unavailable` in a minority

**How it showed.** In run 30 of [the outside check](../../runs/outside-check-runs.md), 3 of 1,619 frames that were put in a minority came back `unavailable` at their timeout of 5 s, in place of `no-majority`.
All three had been stored before. The cores were full, which was taken for the cause, but run 31 had 3 of 1,938 with cores to spare. Nothing was accepted or lost, and each frame was handed back.

**Cause.** A replay must read the stored pack to compare it, and a read does not tell whether the majority is lost. So the core lists beside a slow read.
But with `outlast_refusals`, which is the default, the writer tries that listing for a whole timeout too. Having begun later, it ended after the read.

**Fix.** When such a writer's read has run out of time, it lists once more, for at most 100 ms. If that says `no-majority`, so do the frames.
A listing that gave up early would have handed them back in a short cut, which the option is there to outlast.

**Test.** `test_frames_that_are_put_again_in_a_minority_say_no_majority`. Without the fix, 13 of its 50 frames said `unavailable`.
