# A transaction of fsspec stored half a file

## How it showed

A file that was still open at the end of `with fs.transaction:` was stored without the bytes in its buffers, with no error, and held its name for ever.
So did the first half of one that was closed by an exception, if that was caught within the block.

## Cause

Drafts were plain local files, so the guards of the driver's own file did not cover them.

## Fix

A draft that is closed during an exception is dropped, with a warning. If one is open for writing when the block ends, nothing is stored, and `BadInput` names it.
Flushing it would not do: the buffers of a text wrapper or of HDF5 are out of reach.

## Test

`test_a_transaction_stores_no_half_of_a_file`.
