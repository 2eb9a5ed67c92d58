# Runs that began after a recovery turned doubtful

**Found by** independent tests of recovery and of the limits.

**How it showed.** Ingest into a new run stopped when a lost disk returned, when a reporting server restarted, or when a retry replaced one of its copies.

**Cause.** Every claim of a reporting server counted as a trace of an earlier log.

**Fix.** A mark of this log, or an unmarked copy, casts no doubt if its ID has a record, or if its root has taken chunks and is not doubtful. An unmarked first chunk of a run can still do so, if its holder restarts in the middle of a report before the chunk is committed.

**Test.** `a_report_casts_no_doubt_on_a_run_that_began_after_the_recovery`, and `scripts/repro/recovery/returning-disk-makes-new-runs-doubtful`.
