# After `recover`, a group of new chunks needs old archives (open)

Found by an independent attempt to break the fixes of following and reading.

**How it showed.** In a cluster that was once recovered, `follow RUN --group G --new` exits 4 if an older archive within the run is out of reach. If it is in reach, the group is dealt the run's whole history.

**Cause.** The fix for [lost groups](bug-recover-loses-a-group.md) cannot tell a new group from one that `recover` lost, and begins both with the run's first adopted chunk.

**Fix.** Open. A lost group may have had the archived chunks yet to deal, and the disks that survive are the same whether or not there was one. So any later start can skip frames, until foundings are noted on the servers' disks.

**Test.** `scripts/repro/new-group-needs-an-old-archive` is expected to fail.
