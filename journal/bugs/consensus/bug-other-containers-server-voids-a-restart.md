# Another container's server makes a restart pass for a reboot

## How it showed

Found by an independent test of recorded calls under faults. A voter's process restarts with no reboot while two voters are dead, and writes stop until an operator comes.

While that process is down, any other voter starts on its machine under the same account, in a mount namespace that shares /dev/shm but not the first one's data folder. Two containers with `--ipc=host` are such. Here the other is of a second cluster.

## Cause

crates/server/src/process/note.rs, `NotePlace::open`. It deletes every unlocked note whose `seat` file it cannot see. The owner then takes its restart for a reboot, and waits for voters that are dead.

## Fix

A note has the device and inode of each folder above its `seat` file. Another server deletes it only if the path now ends in one of those very folders. The number of the mount namespace would not do, since Linux reuses it.

## Cost

A note whose file system is gone, or that an earlier release wrote, keeps its 4 kB until its own server starts or the machine reboots. Old notes stay valid.

## Test

`a_note_stays_while_its_folder_is_only_out_of_sight`, and `scripts/repro/consensus/other-containers-server-voids-a-restart`.
