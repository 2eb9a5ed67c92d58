# Moving an outer run stranded its evicted runs

Found by an independent test of the archive.

**How it showed.** `archive p47 NEW` succeeded, but the evicted runs within still read from OLD. Once that was gone, no command could switch them.

**Cause.** Each keeps its own record, and every move listed the run from its old place.

**Fix.** `archive` moves them too. An evicted run can also be pointed at any whole copy of its archive, without the old place.

**Cost and limits.** Packed chunks lie at the new place once for each of the two runs.

**Test.** `moving_a_run_moves_the_evicted_runs_within_it`
