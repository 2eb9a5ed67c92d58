# One server's hung disk kept the other voters of its machine from starting

## How it showed

In a review, and then in `scripts/repro/storage/hung-disk-stops-its-neighbours`. Five servers shared a machine, and the disk of one answered nothing. The other four were restarted, and took no write.

## Cause

A voter that starts removes the notes in `/dev/shm` whose folders are gone. To find those, it looked up the `seat` file of every other server's note, and so waited for that server's disk.

## Fix

It looks only at paths that lead through no mount but those above its own folder. It learns that from the table of mounts, which touches no disk.

## Cost

The note of a deleted folder, 4 KiB of memory, stays until a voter starts on the same file system, or the machine reboots. No format changed.

## Test

The script, which runs in CI.
