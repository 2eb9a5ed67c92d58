# `series get` held thousands of large frames after small ones

Found by an independent test of the S3 gateway and the commands.

## How it showed

After 585 dark frames it read the next 4,096 at once and copied them, whatever their size, and aborted under a limit on memory.

## Cause

Each batch was sized by the bytes of the one before.

## Fix

If frames vary in size, a batch ends where the packs' indexes say that it reaches 64 MiB. For 477 MiB of frames it held 199 MiB.

## Cost

The indexes are read before the frames, and no longer beside other blocks' frames.

## Test

`scripts/repro/interfaces/series-get-holds-thousands-of-frames`.
