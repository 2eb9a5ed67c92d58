# `drain --wait` called a server drained whose last copies the log did not know

## How it showed

The voters were lost, with two of a chunk's three disks, and the third holder was off during `recover`. `drain --wait` said that this server "is drained, and can be stopped",
although it had the only copy. An operator who then took its disk away would lose the chunk.

## Cause

`drain --wait` ends when healing has nothing left to move, and healing knows only the log's records. A successor has none for the chunks of a server that has not reported.
Nor has a log that went back, or one that a server is foreign to.

## Fix

It waits while the server is reporting. It then fails as `unavailable`, and says to keep the disk, if a recovery is unfinished, the log went back, or the server is unheard, foreign, ahead of the log,
has a disk that has not reported, or keeps unexplained copies. The drain itself stays in force.
At first unexplained copies were left out, and in a log that went back it waited for a survey that never comes.

## Cost

During a recovery, `drain --wait` succeeds for no server. Repeat it afterwards. A server with unexplained copies is not called drained until they are adopted or discarded.

It can only go by what the log knows. A server that is off, and that the log has stopped waiting for, is called drained: one that was declared lost, or one of the last two after [a second `init`](bug-22-second-init-changes-a-chunk.md)
or [a restore](bug-03-the-log-went-back.md). So is one that has yet to find its unexplained copies.

## Test

`scripts/repro/drained-before-its-report`, which runs in CI and was seen to fail without the fix. It stages the unfinished recovery, and `drained-with-unexplained-copies` the two later cases.
A foreign server was tried by hand. One that is ahead or lacks a disk was not.
