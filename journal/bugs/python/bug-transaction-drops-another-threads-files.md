# A transaction deleted another thread's files

## How it showed

Found by an independent test of the Python package. Files that a thread wrote while another's transaction was being stored were `not-found`, though every call returned.

## Cause

The drafts were listed once, but the transaction took new ones until its folder was deleted.

## Fix

A transaction has a state under a lock. Once it is storing, a write waits and then goes straight to the cluster. A file system that another thread made for itself before the block stays out of it.

Any other thread's files still share the fate of a block that fails, and its next write raises. Such a thread cannot be told from one that does the block's work.

## Cost

A write can wait for as long as the block is stored. The block waits up to 10 s for other threads' open files.

## Test

`test_files_written_while_a_block_is_stored_are_stored` in python/tests/test_fsspec_transactions.py.
