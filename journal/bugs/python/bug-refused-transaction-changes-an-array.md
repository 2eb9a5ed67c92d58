# A refused transaction changed an array

## How it showed

Found by an independent test of the Python package. Rewriting `[1, 0, 0, 4]` raised, but it then read `[1, 7, 7, 4]`.

## Cause

Drafts were stored before the others' conflicts were known.

## Fix

Every draft is first compared with what its name holds. That left a rival which writes between the check and the uploads.
So stagings and transactions now first claim their names, as [the writing path](../../decisions/python-writing-path.md) explains, and the loser stores nothing.

A plain write, such as `put` or an S3 upload, reads no claims. If it takes a name in that moment, the block is still stored in part, with an error.
`test_a_block_that_loses_a_race_with_a_plain_put_stores_nothing` is expected to fail.

## Cost

One more lookup for each draft, and a read if its name is taken.

## Test

`test_a_refused_block_leaves_a_stored_array_as_it_was` in python/tests/test_fsspec_transactions.py, the races in test_staging.py, and `scripts/repro/python/racing-transactions-mix-an-array`.
