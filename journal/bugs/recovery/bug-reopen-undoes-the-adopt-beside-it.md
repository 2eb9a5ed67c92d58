# `--reopen` undid the `--adopt` beside it

**Found by** an independent test of recovery.

**How it showed.** The command said that the run was closed, and a lost ID took other bytes. A second `--adopt` closed nothing.

**Cause.** Reopenings came last and replaced the decisions within them. `--adopt` closed only what was still doubtful.

**Fix.** One command with both is refused, since in either order the lost IDs would be writable for a moment. `--adopt` also closes a run that was reopened.

**Test.** `adopting_closes_a_run_that_was_reopened_but_not_all_runs_to_come`, and the case of this name in `scripts/repro/recovery`.
