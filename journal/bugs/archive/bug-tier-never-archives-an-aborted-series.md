# `tier` never archived a run with an aborted series

Found by an independent test of the fixes for archives.

**How it showed.** A series ended after 5 of 20 images, under a quota that was nearly full. With no `evict_after_s`, the run around it stayed open for ever, and `tier` said nothing.

**Cause.** [An earlier fix](bug-tier-seals-a-series-that-waits-for-its-quota.md) kept a series that is not whole open until its eviction was due. `tier` cannot tell an aborted series from one that waits in a spool.

**Fix.** Without `evict_after_s` the wait is ten times `archive_after_s`. `tier` warns of each run that it keeps open.

**Cost.** A series that waits longer for its quota is sealed.

**Test.** `scripts/repro/archive/tier-never-archives-an-aborted-series`

**Since then** [holds](../../decisions/holding-runs.md) have replaced the waits for a quota.
