# A series' pack waits for room although its frames would fit (open)

## How it showed

Found by [the simulator](../../runs/edited-fault-tests.md). Fewer than three servers have room for a pack of up to 16 MiB. Its frames, and those behind it in the block, time out as `busy`.

## Cause

A pack that is refused is not split.

## Fix

Open. Halving a pack whenever its put ends for want of room was written, and dropped unrun. A put ends so early only if the whole cluster is full, when no frame fits either. Otherwise it ends at its deadline, too late for a second try.
The sender reports each single server's refusal alike, so it would first have to tell when too few have room for this chunk.

## Test

None. The simulator's packs shrink with its disks. Three real disks that were filled until they refused a pack of 4 MB refused a lone frame too.
