# A failed `fs.put` in a transaction stored half an array

**Found by** an independent test of the fixes of the clients.

## How it showed

The program caught the error within the block. The array opened, and the missing chunks read as zeros.

## Cause

In a transaction the files became drafts in sorted order, in which `.zarray` comes first. Release 0.3.0 did not have this.

## Fix

`put` and `copy` draft the metadata last. The chunks so far are still stored, with no array.

## Test

`scripts/repro/python/failed-copy-in-a-transaction-stores-half-an-array`. No test makes `copy` fail.
