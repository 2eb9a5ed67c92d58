# An array that was made again kept old chunks

## How it showed

Found by an independent test of the Python package. In a transaction, `overwrite=True` left chunks of the first array.

## Cause

A recursive `rm` raised `FileNotFoundError` at a folder that it had emptied, and Zarr took that for success.

## Fix

It removes only files. fsspec's own suite now runs in python/tests/test_fsspec_suite.py.

## Test

`test_an_array_that_is_made_again_has_no_old_chunk` in python/tests/test_fsspec_transactions.py.
