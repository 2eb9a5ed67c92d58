# Other processes read drafts as zeros

## How it showed

Found by an independent test of the Python package. Dask's processes read an array of the open transaction as fill values.

## Cause

A pickled file system said that each draft was absent.

## Fix

A file system that leaves its process during a transaction, by pickle or fork, reads stored files and raises `Closed` for all else. Pickling itself is allowed, since Dask pickles to name its tasks.

## Cost

Such workers cannot write, list, or read an array that lacks chunks.

## Test

`test_another_process_never_takes_a_draft_for_absent` in python/tests/test_fsspec_transactions.py.
