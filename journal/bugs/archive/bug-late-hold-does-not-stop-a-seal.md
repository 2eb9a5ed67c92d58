# A hold or a commit that came after `tier`'s last look did not stop its seal

Found by reading.

**How it showed.** A `tier` that was paused or slow between its last question and its order sealed a run that was in use again.

**Cause.** The seal had no condition.

**Fix.** [Holds are in the log](../../decisions/holds-in-the-log.md). The log drops the seal if the run is held or has changed.

**Test.** `a_seal_for_an_unused_run_is_void_if_a_hold_or_a_commit_comes_before_it`
