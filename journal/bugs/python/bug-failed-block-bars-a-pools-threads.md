# A failed block barred a pool's threads

## How it showed

Found by an independent attempt to break the rewritten fsspec driver. Later, unrelated tasks got `Closed`. The rewrite had brought this in.

## Cause

The thread was marked as the block's, and not the task.

## Fix

[Each task carries its origin](bug-failed-blocks-thread-changes-the-retried-array.md). A thread that takes work from another kind of queue is still refused until the next transaction, since its work may be the block's.

**Closed by [the writing path](../../decisions/python-writing-path.md).** Threads and queues are no longer watched. A thread's write goes by its file system alone, and raises if that is a failed block's, or is not the running block's.

**Test.** python/tests/test_fsspec_threads.py.
