# `tier` sealed a series that waited for its quota

Found by an independent test of recovery and archives.

**How it showed.** A quota stayed full for longer than `archive_after_s`, while the rest of a series waited in the receiver's spool. `tier` sealed the run, so that rest went to `late-TIME/`.

**Cause.** `tier` allowed for outages and a full cluster, but not for a full quota.

**Fix.** A quota counts as full while it is mostly used and has no room for the largest chunk. A run under it must have been quiet for `archive_after_s` before that time, or after it.

**Cost.** The newest runs under such a quota stay open until there is room.

**Test.** `scripts/repro/tier-seals-a-series-that-waits-for-its-quota`.
