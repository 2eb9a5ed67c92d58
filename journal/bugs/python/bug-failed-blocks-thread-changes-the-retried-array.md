# A failed block's late task changed the retried array

## How it showed

Found by an independent attempt to break the rewritten fsspec driver. A stored array went from `[1, 2, 0, 0]` to `[1, 2, 0, 666]`.

## Cause

Stray work was guessed from the latest transaction, which the retry replaced.

## Fix

Work carries its block with it, through `Thread.start`, `ThreadPoolExecutor.submit` and their like in `ThreadPool`. Remembering failed blocks would not do, since a retry uses the same threads and file system. A file system or array made in a failed block also stays closed to work of unknown origin.

An older thread may also take work from a queue. The failed block's file systems stay closed to it, even after a retry, unless its last item went into a `queue.Queue` after the failure.

## Cost

The first transaction wraps those methods, and `queue.Queue`, for the whole process. A thread that a failed block started can never write through fsspec again. Nor can an older thread that gets its work by another way, through the failed block's file systems.

**Closed by [the writing path](../../decisions/python-writing-path.md).** Threads and queues are no longer watched. A thread's write goes by its file system alone, and raises if that is a failed block's, or is not the running block's.

**Test.** python/tests/test_fsspec_threads.py.
