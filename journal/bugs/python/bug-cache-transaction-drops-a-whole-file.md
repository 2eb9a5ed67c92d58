# A cache's transaction dropped a whole file

## How it showed

Found by an independent test of the fixes for Python. In a `simplecache` transaction, a file was closed whole. An append to it failed, and the program caught that. The block ended well without the file.

## Cause

Discarding the append also took the earlier opening out of the transaction. Both share one local file.

## Fix

The transaction raises `FileNotFoundError` and stores nothing, unless the file is written again from its beginning.

**Closed by [the writing path](../../decisions/python-writing-path.md).** That fix patched fsspec, and is deleted. A write through a cache raises, and so does its read of a draft.

**Test.** `test_a_write_through_a_cache_raises_and_leaves_no_bytes` and the tests around it in python/tests/test_fsspec_wrappers.py.
