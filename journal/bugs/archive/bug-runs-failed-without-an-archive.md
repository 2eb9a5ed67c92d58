# `runs` failed on a host that could not read one archive

Found by an independent test of the fixes for archives.

**How it showed.** A scan was retired, and its proposal was then archived and evicted. Python's `runs()` listed no run at all for any account that could not read that archive, though the log's counts were true.

**Cause.** [An earlier fix](bug-runs-counts-a-run-retired-within-an-evicted-one.md) counted such a run from its archive, and failed without it. A client cannot tell whether a retirement came before the eviction or after.

**Fix.** Without the archive it gives the log's count, which the command marks as an upper bound.

**Cost.** The count is then too high if the retirement came after. Archives that hang delay each page of the listing by up to two timeouts.

**Test.** `retired_runs_are_counted_in_no_run_around_them`
