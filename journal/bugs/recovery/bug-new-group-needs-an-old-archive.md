# After `recover`, a group of new chunks needs old archives (open)

Found by an independent attempt to break the fixes of following and reading.

**How it showed.** In a cluster that was once recovered, `follow RUN --group G --new` exits 4 if an older archive within the run is out of reach. If it is in reach, the group is dealt the run's whole history.

**Cause.** The fix for [lost groups](bug-recover-loses-a-group.md) cannot tell a new group from one that `recover` lost, and begins both with the run's first adopted chunk.

**Why it stays.** Take two clusters that differ only in that one had this group, and had dealt it nothing. After the loss of the voters' tables their disks are the same, and so is the worker's request. A start that passes over the archived chunks skips frames in the one, so both must deal them, or wait for the archive.
Only a note of each founding on the servers' disks would tell them apart. A reader's key may leave none there, and groups that exist have none.

The worker now says why it needs the archive, and that a run which began after the recovery needs none.

**Test.** `scripts/repro/new-group-needs-an-old-archive` is expected to fail.
