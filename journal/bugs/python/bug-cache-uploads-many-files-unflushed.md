# A cache uploaded many files before it flushed them

Found by an independent test of the fixes for Python.

**How it showed.** A block of `fsspec.open_files("simplecache::chunkcast://...", "wb")` failed at its end.

**Cause.** The cache uploads the local files before it closes them, however the block has ended. Closing then uploads other bytes under the same names.

**Fix.** For this driver, the cache opens and closes each file as `fsspec.open` does.

**Closed by [the writing path](../../decisions/python-writing-path.md).** That fix patched fsspec, and is deleted. A write through a cache raises, and so does its read of a draft.

**Test.** `test_a_write_through_a_cache_raises_and_leaves_no_bytes` and the tests around it in python/tests/test_fsspec_wrappers.py.
