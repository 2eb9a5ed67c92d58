# A failed fs.get left half a file

## How it showed

Found by an independent test of the Python package. An outage left 4 of 100 MiB, which `simplecache::` later gave as the file.

## Cause

fsspec's own `get_file` writes in place.

## Fix

`get_file` goes by `Client.download`, or by `draft_of` for a draft.

## Cost

Each file is fsynced.

## Test

`test_a_failed_get_leaves_the_old_file` in python/tests/test_fsspec_transactions.py.
