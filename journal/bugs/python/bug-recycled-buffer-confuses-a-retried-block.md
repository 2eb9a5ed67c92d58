# A recycled buffer confuses a retried transaction (open)

## How it showed

Found by an independent test of the fixes for Python. An older thread took tasks from one queue and buffers from another, and the blocks filled both. The retry's task got `Closed`. With `--late`, the failed block's file was stored.

## Cause

[A thread's work is dated](bug-second-queue-confuses-a-retried-block.md) by the last queue that brought it an item of a block, here the buffers'.

## Fix

Open, and none was tried. Nothing says which queue holds the work. Keeping to the first would fail a thread that takes its buffer first, or has a new queue for each try.

## Test

`scripts/repro/recycled-buffer-confuses-a-retried-block` is expected to fail.
