# After `recover`, a group of new chunks needs old archives (open)

Found by an independent attempt to break the fixes of following and reading.

**How it showed.** In a cluster that was once recovered, `follow RUN --group G --new` exits 4 if an older archive within the run is out of reach. If it is in reach, the group is dealt the run's whole history.

**Cause.** The fix for [lost groups](bug-recover-loses-a-group.md) cannot tell a new group from one that `recover` lost, and begins both with the run's first adopted chunk.

**Fix.** Open. No fix has been tried. The other fix stays, since skipping frames was worse.

**Test.** `scripts/repro/new-group-needs-an-old-archive` is expected to fail.
