# A disk that was mounted under a running server was overwritten

## How it showed

`scripts/repro/late-mount-overwrites-chunks`: three holders started before their disks were mounted. After `mount` and more writes, an acknowledged chunk was on no disk.

## Cause

A folder was locked by its descriptor, but its files and tables were opened, renamed and removed by path. A new segment took whatever file had its name.

## Fix

Every name is looked up in the open folder (`OpenFolder`), for the store, the voter's log and all tables. The folder above the voter's is held in the same way, so leaving a seat cannot set aside
or delete another disk's. A new segment whose name is taken fails the disk, and the file is left as it is.

Writing on into the hidden folder would confirm chunks that the next start cannot see. So each write first checks that the path still leads to the open folder. If not, the disk counts as
failed, and a voter there stops, until a restart. What was written before the mount stays beneath it, and is rebuilt from other servers if they have it.

Chunks that were written beneath a mount point were hidden by the next restart. So a server now founds no store beneath a known mount point that has nothing mounted on it. It waits for the mount as for a hung disk:
for ever if that is its only disk, and else for 60 s. Mount points are known from `/etc/fstab`, and from a list of those that the server has used, which it keeps on each of its disks, in `voter_data`, in the unit's `StateDirectory` and in `/dev/shm`.
A new disk is mounted where the old one was, so replacing a disk is as before.

At first any mount on a remembered point counted. But systemd binds each of the unit's `ReadWritePaths` onto itself, so a disk on `/srv/chunkcast` always seemed to be there. A mount that shows the very folder that it covers is now no disk.

## Cost

One `stat` for each write; not measured. Moving the folder of a running server now fails that disk. No format changed, and there is a new file `mount-points`. To use the bare folder beneath such a mount point, the operator creates `chunks` in it.

## Still open

After a reboot, nothing on a machine remembers the mount point if `/etc/fstab` does not list it, the server runs without the shipped unit, and none of the server's disks is mounted. A chunk whose three copies all went beneath such mounts cannot be read
once those servers have restarted, and `status` says `chunks-unavailable`. `scripts/repro/late-mount-hides-chunks` shows it, and is expected to fail. The log could remember each disk's mount point, at the price of a change to
registration and to the map. That was not tried. A folder beneath that has a store already is used as before.

The same happens in a container, whatever is remembered. Its volume is a mount even if the host's folder is bare, and the host's `/etc/fstab` is out of sight. `a_disk_behind_a_containers_volume_is_waited_for` shows it
on a table of mounts, and is expected to fail. No container was run. The list could also remember which folder of its file system each mount showed: `/` for a disk, and the host's path for a bare folder. That was not tried.

## Test

`a_folder_that_takes_the_place_of_the_open_one_is_never_touched`, `a_file_that_appears_under_the_next_segments_name_is_not_overwritten`, the script, the tests in `crates/server/src/process/mounts.rs`,
and `scripts/repro/late-mount-is-waited-for` and `scripts/repro/late-mount-beneath-the-unit`, which run in CI.
