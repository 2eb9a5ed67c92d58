# An eviction changed the answers about inner runs

Found by an independent test of the archive.

**How it showed.** A retired inner run was listed as empty and still counted, and a mistyped one could be sealed or retired.

**Cause.** Voters know nothing within an evicted run, and no client asked the index.

**Fix.** Clients ask it. The eviction's counts leave out the runs that are retired by then.

**Cost and limits.** One more question for `seal`, `retire` and a new follower of a nested name. With the archive out of reach, a mistyped name is still taken. [A run that is retired after the eviction](bug-runs-counts-a-run-retired-within-an-evicted-one.md) is left out when `runs` counts.

**Test.** `the_runs_within_an_evicted_one_answer_as_before`
