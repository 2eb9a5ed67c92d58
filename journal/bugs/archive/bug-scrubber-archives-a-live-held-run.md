# The scrub archived a live, held run

Found by an independent test of archives, before 0.4.0 was released. 0.3.0 did not have it.

**How it showed.** `status` named an open run for a place that was away. Its writer returned, and the place hung for 25 s. `tier` then archived and evicted the run, and the writer got `Sealed`. No acknowledged frame was lost.

**Cause.** Once a round of rechecks had taken 20 s, it mended each finding before it looked at the run's stage. The record of an archive closes an open run.

**Fix.** `add_place` writes only for a run that is evicted, by the same state from which its order follows.

**Test.** `scripts/repro/archive/scrubber-archives-a-live-held-run`
