# A series' pack waits for room although its frames would fit (open)

## How it showed

Found by [the simulator](../../runs/edited-fault-tests.md). Fewer than three servers have room for a pack of up to 16 MiB. Its frames, and those behind it in the block, time out as `busy`.

## Cause

A pack that is refused is not split.

## Fix

Open. No fix has been tried.

## Test

None. The simulator's packs shrink with its disks, so it no longer meets this.
