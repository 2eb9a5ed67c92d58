# Old voters expired a chunk that had been read

**Found by** a reading of the promises, and shown by an independent test.

**How it showed.** Three holders missed their verdict, and the chunk was read. The voters' disks were put back, and one holder started late. All three copies were freed.

**Cause.** The log opened without the late holder, so two claims expired. No copy had a note to protect it.

**Fix.** The log [waits for every server](../../decisions/three-bad-disks.md#the-shortcuts-are-a-setting), so the three claims commit again. In case one never returns, a holder saves the chunk in its file `served` before it gives a reader a copy with no verdict, and keeps such a copy as unexplained. To refuse those reads was weighed, but a holder that cannot hear the voters would then serve nothing new.

**Cost and limits.** A read that overtakes its holder's verdict waits for two syncs. A disk that cannot save the file serves the read all the same. If a holder is gone for good, the chunk is `not-found` until `recover --force` adopts the kept copy. A chunk that was only listed is not protected.

**Test.** `a_copy_that_was_read_before_its_verdict_came_outlives_a_log_that_has_lost_the_commit` in crates/server/src/core/tests/witness.rs.
