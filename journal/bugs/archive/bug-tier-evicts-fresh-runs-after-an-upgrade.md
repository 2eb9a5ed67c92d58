# `tier` evicted fresh runs after an upgrade

Found by an independent test of the archive.

**How it showed.** A run that a release without times had written 25 s before was sealed and evicted.

**Cause.** No time counted as 1970.

**Fix.** Such a run ages from when `tier` first sees it.

**Cost and limits.** Each restart of `tier` makes it young again.

**Test.** `tier_leaves_a_run_with_no_times_open`, within the test of the upgrade from fcad07b
