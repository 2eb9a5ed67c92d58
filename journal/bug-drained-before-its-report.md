# `drain --wait` called a server drained whose last copies the log did not know

## How it showed

The voters were lost, with two of a chunk's three disks, and the third holder was off during `recover`. `drain --wait` said that this server "is drained, and can be stopped",
although it had the only copy. An operator who then took its disk away would lose the chunk.

## Cause

`drain --wait` ends when healing has nothing left to move, and healing knows only the log's records. A successor has none for the chunks of a server that has not reported.
Nor has a log that went back, or one that a server is foreign to.

## Fix

It waits while the server is reporting. It then fails as `unavailable`, and says to keep the disk, if a recovery is unfinished, the log went back, or the server is unheard, foreign, ahead of the log,
or has a disk that has not reported. The drain itself stays in force.

## Cost

During a recovery, `drain --wait` succeeds for no server. Repeat it afterwards.

## Test

`scripts/repro/drained-before-its-report`, which runs in CI and was seen to fail without the fix. It stages only the unfinished recovery.
