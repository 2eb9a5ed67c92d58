# A refused transaction changed an array

## How it showed

Found by an independent test of the Python package. Rewriting `[1, 0, 0, 4]` raised, but it then read `[1, 7, 7, 4]`.

## Cause

Drafts were stored before the others' conflicts were known.

## Fix

Every draft is first compared with what its name holds. A rival that writes between that check and the uploads still leaves the block stored in part, with an error.
The log commits one ID at a time and deletes none, so no order of uploads prevents that. A lock on the array would not stop a rival outside a transaction, and would refuse blocks that fill its regions side by side.
`test_a_block_that_loses_a_race_stores_nothing` is expected to fail.

## Cost

One more lookup for each draft, and a read if its name is taken.

## Test

`test_a_refused_block_leaves_a_stored_array_as_it_was` in python/tests/test_fsspec_transactions.py.
