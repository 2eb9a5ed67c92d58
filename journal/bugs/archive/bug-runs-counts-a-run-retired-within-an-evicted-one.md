# `runs` counted a run that was retired within an evicted one

Found by an independent test of recovery and archives, and by a check of recorded requests.

**How it showed.** `p` was evicted, and `p/b` then retired. `ls p/` had one chunk, and `runs` counted three in `p` and every run around it. `seal` did too, and gave 0 for a run within an evicted one.

**Cause.** The log has no totals within an evicted run, so the retirement took nothing off.

**Fix.** The client counts an evicted run from its archive's index if any run within it is retired, and puts that in place of the log's figure. It counts again if the log's figure has changed meanwhile. `tier` and the gateway need no counts, and take the log's.
Correcting the log at the retirement was weighed. That order must go through without the archive, and runs that were retired earlier would stay wrong.

**Cost.** `runs` asks for the retired names if it lists evicted chunks, and reads the index of each such archive.

**Without the archive.** `runs` then gives the log's count, since failing [was tried and undone](bug-runs-failed-without-an-archive.md). So an eviction now keeps the rows of totals within its run, and a retirement there adds its row to a count of retired chunks in each run around it. That costs one row for each folder of an evicted run.
Taking them off the evicted chunks instead would have changed what the rule reads. Voters that applied one eviction under different releases would then have disagreed.

**What stays open.** A run that an earlier release or an earlier log evicted has no such rows, and only its archive knows. The client cannot tell which kind it has, so the command says `at most` for both.

**Two suspicions.** `stage` of an inner run names the outer run's archive only if reads would come from there or it has none of its own, and says whose it is. An ID that `recover` has withheld has no known size, so it [counts as empty](../recovery/bug-withheld-ids-fill-a-quota.md), as `runs --help` now says.

**Test.** `a_retired_run_is_not_counted_with_its_archive_out_of_reach`, `the_log_takes_each_retired_run_off_once_however_evictions_nest`, `retired_runs_are_counted_in_no_run_around_them`, `a_run_that_is_retired_within_an_evicted_one_is_no_longer_counted`
