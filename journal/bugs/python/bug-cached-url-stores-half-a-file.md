# A cached URL stored half a file

Found by an independent test of the clients and connectors.

**How it showed.** An exception left the block of a file that was opened through `simplecache::chunkcast://`. The half that was written took the name for ever.

**Cause.** fsspec's caches upload their local file however it is closed, and `put_file` took that for a user's upload.

**Fix.** `put_file` sees from the stack that a cache calls it, and judges the closing as for any other file. Refusing every upload from a failed block's `__exit__` would also refuse a program's own upload of its log there.

**Cost and limits.** The driver does not see a failed write to the cache's local file that the program catches.

**Test.** `test_a_cache_stores_only_a_file_whose_block_ended_well`
