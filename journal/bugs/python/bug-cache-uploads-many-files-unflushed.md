# A cache uploaded many files before it flushed them

Found by an independent test of the fixes for Python.

**How it showed.** A block of `fsspec.open_files("simplecache::chunkcast://...", "wb")` failed at its end.

**Cause.** The cache uploads the local files before it closes them, however the block has ended. Closing then uploads other bytes under the same names.

**Fix.** For this driver, the cache opens and closes each file as `fsspec.open` does.

**Test.** `test_a_cache_stores_many_files_only_if_their_block_ended_well`
