# A retry leaves a copy on two disks of one server

## How it showed

Found by an independent test of the store. Putting a chunk again stores it on a second disk of a server that has it, and that copy is never freed.

A server gets a further disk, and chunks that it holds are put again, as by a `put` of a folder that is resumed.

## Cause

`DiskSet::submit` (server/src/core/disk_set.rs) sends a `Keep` to the first disk in rank that has room, and does not look whether another has the copy. A duplicate is freed only by a note that follows a walk, and scrubs note nothing.

## Fix

Once a disk has noted a write of a chunk that was committed before, the server's other disks free theirs. A scrub claims each chunk that it meets on two disks, which has the same effect.

## Cost

On a server with several disks, a retry waits for a free on each. First writes are unchanged. A retry that lands on another disk still raises the generation.

## Test

`scripts/repro/storage/retry-leaves-a-copy-on-two-disks`, which runs in CI.
