# Open: `recover` is wrong if what it is told is wrong

## How it showed

- A disk is not mounted during `recover`, and an empty folder is in its place. A chunk whose last copy is on it is `not-found`, and its ID can take other bytes, until the disk is mounted.
- `recover --lost` is run on both sides of a cut, and each names the other side. Both logs open and acknowledge different bytes for one ID. When the cut heals one yields, and its copies are kept as unexplained.

## Cause

An empty folder is how the operator says that a disk is lost, and `--lost` is how they say it of a server.

## Fix

In part. A server [waits for a mount point](bug-04-late-mount.md) that `/etc/fstab` lists, or that it, another server or the inherited table remembers, and the log then waits for that disk. `scripts/repro/unmounted-disk-during-recover` tests that, and runs in CI.

For the rest there is none. A server with an empty folder and no such record is, byte for byte, one whose disk was replaced, and with such a server the log must open. Asking for `--lost` there as well would ask it in every recovery, of the same operator.
[deploy.md](../../../docs/operate/deploy.md) has the mount point belong to root, so that a missing disk fails to open and is waited for.

Likewise each side of the cut sees exactly what it would if the other were destroyed, and then it must open. Refusing `--lost` for half of the servers or more would make that loss final.

## Cost

None.

## Test

`a_disk_that_is_only_not_mounted_is_waited_for` and `two_successors_that_each_declare_the_other_side_lost_never_both_take_an_id` are expected to fail.
Before they do, they check that the chunk comes back with its disk, and that one log and one content are left.
