# A late server kept a whole run that was evicted

**Found by** independent tests of recovery.

**How it showed.** It returned after the eviction, and `status` said `unexplained-copies` for good, although the archive had every chunk.

**Cause.** An eviction freed only the marks of the log that had compared the archive.

**Fix.** If the run has its seal's count, an entry before the eviction says so, and marks as old as the seal are freed too. Older ones stay, since a chunk that was given up before the seal is in neither the count nor the archive.

**Test.** `an_eviction_frees_older_marks_only_if_a_seal_that_is_as_old_has_counted_them`, and `scripts/repro/recovery/late-server-keeps-an-evicted-run`.
