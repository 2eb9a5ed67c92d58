# A transaction that was broken off stored chunks

## How it showed

Found by an independent test of the Python package. After Ctrl-C in `array[:] = data`, nearly all the chunks were stored.

## Cause

Zarr's threads went on, and with the transaction gone they wrote straight to the cluster.

## Fix

A context variable, which Zarr passes to its threads, names the block that a write comes from. Writes of a failed block raise `Closed`. So do those of plain threads that took part in it, until the next transaction. [Threads and pools' tasks now carry the variable too](bug-failed-blocks-thread-changes-the-retried-array.md).

## Test

`test_threads_of_a_failed_block_store_nothing` in python/tests/test_fsspec_transactions.py.
