# An older thread sees what a retry removed

## How it showed

Found by an independent test of the fixes for Python. A block opened a stored Zarr group with `mode="w"`, and queued it for an older thread. That got `ContainsArrayError` at every retry.

## Cause

Until its first write, an older thread counts as a mere reader, for whom stored files stay.

## Fix

A file system that the block made shows its removals to any thread. So a group that is handed over works.

It is open for a thread that is handed only the name. Hiding files from each thread that gets a block's item would give a viewer zeros for a stored array.

Hiding only Zarr's metadata from such a thread was tried, and undone. It mended this, but xarray then gave a viewer a stored dataset with no variables and no error, which is worse.

**Closed by [the writing path](../../decisions/python-writing-path.md).** Threads and queues are no longer watched. A thread's write goes by its file system alone, and raises if that is a failed block's, or is not the running block's.

**Test.** python/tests/test_fsspec_threads.py.
