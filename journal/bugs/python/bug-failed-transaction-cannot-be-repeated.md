# A failed transaction could not be repeated

## How it showed

Found by an independent test of the Python package. After an outage, `to_zarr` refused the name, and `mode="w"` raised `PermissionError`.

## Cause

The chunks that were stored could not be deleted.

## Fix

A transaction may remove a stored folder. Its end checks that each file was written again with the same bytes. The default mode still refuses, since the name is taken.

## Test

`test_a_block_that_was_stored_in_part_can_be_repeated` in python/tests/test_fsspec_transactions.py.
