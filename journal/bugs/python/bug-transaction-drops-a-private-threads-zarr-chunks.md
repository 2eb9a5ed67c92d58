# A failed block dropped the Zarr chunks of a thread with its own file system

## How it showed

Found by an independent attempt to break the rewritten fsspec driver. The chunks read as zeros, with no error.

## Cause

A file system stayed out of a block only for calls in the thread that made it, and Zarr calls from its own threads.

## Fix

A thread that makes a file system names itself in a context variable, which Zarr passes on. Sparing the file system for every caller would have let a block's pool write past the block.

## Test

`test_a_failed_block_spares_a_private_threads_array` in python/tests/test_fsspec_threads.py.
