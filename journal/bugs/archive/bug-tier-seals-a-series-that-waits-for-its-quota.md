# `tier` sealed a series that waited for its quota

Found by an independent test of recovery and archives.

**How it showed.** A quota stayed full for longer than `archive_after_s`, while the rest of a series waited in the receiver's spool. `tier` sealed the run, so that rest went to `late-TIME/`.

**Cause.** `tier` allowed for outages and a full cluster, but not for a full quota.

**First fixes.** A run under a full quota stayed open for [three times](bug-tier-never-frees-a-full-quota.md) `archive_after_s`, and one whose series lacked messages until `evict_after_s` or for [ten times](bug-tier-never-archives-an-aborted-series.md). A longer wait still sealed it.

**Fix.** [The receiver holds the series](../../decisions/holding-runs.md), and those waits are gone.

**Test.** `scripts/repro/archive/tier-seals-a-series-that-waits-for-its-quota`
