# A failed block barred a pool's threads

## How it showed

Found by an independent attempt to break the rewritten fsspec driver. Later, unrelated tasks got `Closed`. The rewrite had brought this in.

## Cause

The thread was marked as the block's, and not the task.

## Fix

[Each task carries its origin](bug-failed-blocks-thread-changes-the-retried-array.md). A thread that takes work from another kind of queue is still refused until the next transaction, since its work may be the block's.

## Test

`test_a_pool_takes_new_work_after_a_failed_block` in python/tests/test_fsspec_threads.py.
