# A failed block's late task changed the retried array

## How it showed

Found by an independent attempt to break the rewritten fsspec driver. A stored array went from `[1, 2, 0, 0]` to `[1, 2, 0, 666]`.

## Cause

Stray work was guessed from the latest transaction, which the retry replaced.

## Fix

Work carries its block with it, through `Thread.start`, `ThreadPoolExecutor.submit` and their like in `ThreadPool`. Remembering failed blocks would not do, since a retry uses the same threads and file system. A file system or array made in a failed block also stays closed to work of unknown origin.

One case is open. An older thread that takes work from a queue, and writes through a file system that was not made in the block, is refused only until the next transaction. Nothing tells its late work from the retry's. `test_late_work_from_a_queue_is_refused_after_a_retry` is expected to fail.

## Cost

The first transaction wraps those methods for the whole process. A thread that a failed block started can never write through fsspec again.

## Test

`test_late_work_of_a_failed_block_never_joins_or_follows_the_retry` in python/tests/test_fsspec_threads.py.
