# An older thread saw what a retry removed

## How it showed

Found by an independent test of the fixes for Python. A block opened a stored Zarr group with `mode="w"`, and queued it for an older thread. That got `ContainsArrayError` at every retry.

## Cause

Until its first write, an older thread counts as a mere reader, for whom stored files stay.

## Fix

A file system that the block made shows its removals to any thread. So a group that is handed over works.

A thread that has only taken one of the block's items from a `queue.Queue` sees the removal of Zarr's metadata, and of nothing else. Hiding the chunks too would give a viewer zeros.
If such a thread opens a removed array, it gets the error that it would have got at the first try.

## Test

`test_an_older_thread_repeats_a_stored_array_by_name_and_a_viewer_keeps_its_data`, `scripts/repro/older-thread-sees-what-the-retry-removed` and `scripts/repro/older-thread-opens-what-the-retry-removed`.
