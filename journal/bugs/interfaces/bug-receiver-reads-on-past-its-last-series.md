# A receiver reads on past its `--series`

## How it showed

Found by an independent test of the fixes for the receiver. With `--series 1` it took twenty series that came 0.2 s apart. Nothing was lost.

## Cause

Only 350 ms of silence counted as a pause. That came with [the fix for a stop](bug-stopped-receiver-loses-images.md).

## Fix

At that ending, 50 ms after an `end` do, if [the last gap was longer](bug-stop-between-series-drops-the-next.md). So the receiver finishes the series that is under way at its last verdict, and leaves. With no gap at all it still reads on.

No fix for that is possible without a loss. ZeroMQ gives a reader no way to ask for no more, and drops what it has queued for one that leaves.
In a trial, one of two readers of a ZeroMQ socket half-closed its connection at its first `end`, and read all that still came. Of 164 messages of 1 MiB, 8 to 31 reached neither reader in each of five runs with no gaps. None was lost at 1 ms apart, but a receiver cannot know that the queue is empty.

## Test

`scripts/repro/interfaces/receiver-reads-on-past-its-last-series` passes. `scripts/repro/interfaces/receiver-reads-on-with-no-gap` is expected to fail.
