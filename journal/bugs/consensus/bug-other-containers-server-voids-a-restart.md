# Another container's server makes a restart pass for a reboot (open)

## How it showed

Found by an independent test of recorded calls under faults. A voter's process restarts with no reboot while two voters are dead, and writes stop until an operator comes.

While that process is down, any other voter starts on its machine under the same account, in a mount namespace that shares /dev/shm but not the first one's data folder. Two containers with `--ipc=host` are such. Here the other is of a second cluster.

## Cause, by reading

crates/server/src/process/note.rs, `NotePlace::open`. It deletes every unlocked note whose `seat` file it cannot see. The owner then takes its restart for a reboot, and waits for voters that are dead.

## Fix

Open. No fix has been tried.

## Test

`scripts/repro/other-containers-server-voids-a-restart` is expected to fail. CI leaves it out, since it deletes the notes of other tests' voters.
