# A transaction gave another thread's reader zeros

## How it showed

Found by an independent test of the Python package. While a block rewrote a stored Zarr array, a thread outside it read that array as zeros.

## Cause

A block's drafts and removals hid stored files from every reader in the process.

## Fix

Only the block's own work sees its removals. A thread that stays out of the block sees none of its drafts either.

## Test

`scripts/repro/python/transaction-gives-a-private-reader-zeros`.
