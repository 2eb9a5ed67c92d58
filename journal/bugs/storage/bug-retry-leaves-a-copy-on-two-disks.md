# A retry leaves a copy on two disks of one server (open)

## How it showed

Found by an independent test of the store. Putting a chunk again stores it on a second disk of a server that has it, and that copy is never freed.

A server gets a further disk, and chunks that it holds are put again, as by a `put` of a folder that is resumed.

## Cause, by reading

`DiskSet::submit` (server/src/core/disk_set.rs) sends a `Keep` to the first disk in rank that has room, and does not look whether another has the copy. A duplicate is freed only by a note that follows a walk, and scrubs note nothing.

## Fix

Open. No fix has been tried.

## Test

`scripts/repro/retry-leaves-a-copy-on-two-disks` is expected to fail. CI leaves it out, since it takes over a minute.
