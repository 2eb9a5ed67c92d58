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

## Cost

One `stat` for each write; not measured. Moving the folder of a running server now fails that disk. No format changed.

## Still open

A chunk whose three copies all went beneath late mounts cannot be read once those servers have restarted, and `status` says `chunks-unavailable`. A server cannot tell a folder that waits for its mount from a
replaced disk, nor see beneath a mount. Both of the runbook's ways to keep such chunks were tried. `scripts/repro/late-mount-hides-chunks` shows it, and is expected to fail.

## Test

`a_folder_that_takes_the_place_of_the_open_one_is_never_touched`, `a_file_that_appears_under_the_next_segments_name_is_not_overwritten`, and the script.
