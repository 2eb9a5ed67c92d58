# A second queue confused a retried transaction

## How it showed

Found by an independent test of the fixes for Python. A failed block's task was stored if it used Dask, and a retry's was refused if it took a buffer from a queue.

## Cause

[A thread's work](bug-failed-blocks-thread-changes-the-retried-array.md) was dated by its last item from any queue.

## Fix

Once a queue has brought the thread an item of a block, only that queue dates its work.

**Closed by [the writing path](../../decisions/python-writing-path.md).** Threads and queues are no longer watched. A thread's write goes by its file system alone, and raises if that is a failed block's, or is not the running block's.

**Test.** python/tests/test_fsspec_threads.py.
