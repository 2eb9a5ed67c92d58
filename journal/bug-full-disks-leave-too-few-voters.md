# Open: `recover` waits while fewer than four servers have room for a voter

## How it showed

On real processes, with three of six servers on a tmpfs that had no free byte, and every voter's folder lost. All six reported, but `recover` said `3 voters so far` until it was stopped, and the log stayed shut.
The laboratory's `disk_full` had not shown this, since its scenarios leave six servers with room. Nothing was lost, and `recover` ends once there is room.

## Cause

A successor opens only with four voters, so that no one or two servers that are cut off are a majority. A smaller cluster may open with fewer, but a full server counts as one that could vote.
It is offered a seat in turn with the others, and cannot make its folder.

## Fix

None was tried. Opening with fewer voters would give up that guarantee, and a reserve for a voter on every disk is a new design. `status` used to advise only starting servers or declaring them lost. It now also says to make room.

## Test

`scripts/repro/full-disks-leave-too-few-voters`, which is expected to fail.
