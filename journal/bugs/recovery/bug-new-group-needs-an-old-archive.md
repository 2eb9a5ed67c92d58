# After `recover`, a group of new chunks needed old archives

Found by an independent attempt to break the fixes of following and reading.

**How it showed.** In a cluster that was once recovered, `follow RUN --group G --new` exits 4 if an older archive within the run is out of reach. If it is in reach, the group is dealt the run's whole history.

**Cause.** The fix for [lost groups](bug-recover-loses-a-group.md) cannot tell a new group from one that `recover` lost, and begins both with the run's first adopted chunk.

**Fix.** No worker could tell the two apart, since the disks were the same. Each founding is now an entry of [the catalogue](../../decisions/catalogue.md), so a group that the successor lacks is new, and reads no archive.

**Test.** `scripts/repro/recovery/new-group-needs-an-old-archive`.
