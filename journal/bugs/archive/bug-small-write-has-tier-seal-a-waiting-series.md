# A small write under a full quota had `tier` seal a waiting series

Found by an independent test of recovery and archives.

**How it showed.** A series waited in the spool for its quota. One byte still fitted into another run. `tier` then sealed the series, and 11 of its 22 messages went to `late-TIME/`.

**Cause.** `tier` took the last commit under a quota for the time at which it had filled.

**Fix.** A run's [own age](bug-tier-never-frees-a-full-quota.md) decides, whatever is written to others.

**Test.** `scripts/repro/archive/tier-seals-a-series-that-waits-for-its-quota`

**Since then** [holds](../../decisions/holding-runs.md) have replaced the waits for a quota.
