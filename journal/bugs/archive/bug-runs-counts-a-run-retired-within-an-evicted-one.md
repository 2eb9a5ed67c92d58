# `runs` counted a run that was retired within an evicted one

Found by an independent test of recovery and archives, and by a check of recorded requests.

**How it showed.** `p` was evicted, and `p/b` then retired. `ls p/` had one chunk, and `runs` counted three in `p` and every run around it. `seal` did too, and gave 0 for a run within an evicted one.

**Cause.** The log has no totals within an evicted run, so the retirement took nothing off.

**Fix.** The client counts an evicted run from its archive's index if any run within it is retired, and puts that in place of the log's figure. It counts again if the log's figure has changed meanwhile. `tier` and the gateway need no counts, and take the log's.
Correcting the log at the retirement was weighed. That order must go through without the archive, and runs that were retired earlier would stay wrong.

**Cost.** `runs` asks for the retired names if it lists evicted chunks, and reads the index of each such archive.

**What stays open.** With that archive out of reach, `runs` gives the log's count. The command marks it as an upper bound, and the libraries only log a warning. Failing instead [was tried and undone](bug-runs-failed-without-an-archive.md). `a_retired_run_is_not_counted_with_its_archive_out_of_reach` is expected to fail.

**Two suspicions.** `stage` of an inner run names the outer run's archive only if reads would come from there or it has none of its own, and says whose it is. An ID that `recover` has withheld has no known size, so it [counts as empty](../recovery/bug-withheld-ids-fill-a-quota.md), as `runs --help` now says.

**Test.** `retired_runs_are_counted_in_no_run_around_them`, `a_run_that_is_retired_within_an_evicted_one_is_no_longer_counted`
