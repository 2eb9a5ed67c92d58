# `tier` sealed a series that waited for its quota

Found by an independent test of recovery and archives.

**How it showed.** A quota stayed full for longer than `archive_after_s`, while the rest of a series waited in the receiver's spool. `tier` sealed the run, so that rest went to `late-TIME/`.

**Cause.** `tier` allowed for outages and a full cluster, but not for a full quota.

**Fix.** A quota counts as full while it is mostly used and has no room for the largest chunk. A run under it stays open until the quota has had room for `archive_after_s`, or the run has been quiet for [three times as long](bug-tier-never-frees-a-full-quota.md).
A detector's series says in its `start` how many images will come. A run with one that lacks some, its `start` or its `end`, stays open under such a quota until `evict_after_s`, since sealing it sooner would make no room. A rule that has none waits [ten times `archive_after_s`](bug-tier-never-archives-an-aborted-series.md).

**Cost.** Runs under such a quota are archived later. So is one with a series that was aborted. `tier` lists each such series once, and reads one chunk of a run that has no `start`, to see if it is an image.

**What stays open.** A series that waits beyond that is sealed, and so is one that announces no number of images, after three times `archive_after_s`. If waiting series fill the quota, only their eviction makes room. Holding them for ever would fill the spool and drop frames, whereas `late-TIME/` keeps them.
`scripts/repro/tier-seals-a-series-that-waits-beyond-its-eviction` is expected to fail.

**Test.** `scripts/repro/tier-seals-a-series-that-waits-for-its-quota`, `scripts/repro/tier-seals-a-series-that-waits-long-for-its-quota`, and `a_series_waits_for_its_quota_until_it_is_due_for_eviction`.
