# `tier` sealed a series that waited for its quota

Found by an independent test of recovery and archives.

**How it showed.** A quota stayed full for longer than `archive_after_s`, while the rest of a series waited in the receiver's spool. `tier` sealed the run, so that rest went to `late-TIME/`.

**Cause.** `tier` allowed for outages and a full cluster, but not for a full quota.

**Fix.** A quota counts as full while it is mostly used and has no room for the largest chunk. A run under it stays open until the quota has had room for `archive_after_s`, or the run has been quiet for [three times as long](bug-tier-never-frees-a-full-quota.md).

**Cost.** Runs under such a quota are archived later.

**What stays open.** A series that waits longer is sealed, since `tier` cannot tell it from a finished run that must go to make room. `scripts/repro/tier-seals-a-series-that-waits-long-for-its-quota` is expected to fail.

**Test.** `scripts/repro/tier-seals-a-series-that-waits-for-its-quota`.
