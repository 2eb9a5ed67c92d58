# A recycled buffer confuses a retried transaction

## How it showed

Found by an independent test of the fixes for Python. An older thread took tasks from one queue and buffers from another, and the blocks filled both. The retry's task got `Closed`. With `--late`, the failed block's file was stored.

## Cause

[A thread's work is dated](bug-second-queue-confuses-a-retried-block.md) by the last queue that brought it an item of a block, here the buffers'.

## Fix

Nothing says which queue holds the work. So a thread gets `Closed` while the last item that it took from any queue is a failed block's, and the late file is no longer stored.

The retry's own task is still refused if its buffer came from the failed block, and now also if each try has a new queue. Keeping to the first would fail a thread that takes its buffer first.

A review found that this lasted for good if the thread never read that queue again. An item now stops counting once `task_done` has been called for all that were taken from its queue.

**Closed by [the writing path](../../decisions/python-writing-path.md).** Threads and queues are no longer watched. A thread's write goes by its file system alone, and raises if that is a failed block's, or is not the running block's.

**Test.** python/tests/test_fsspec_threads.py.
