# A cached URL stored half a file

Found by an independent test of the clients and connectors.

**How it showed.** An exception left the block of a file that was opened through `simplecache::chunkcast://`. The half that was written took the name for ever.

**Cause.** fsspec's caches upload their local file however it is closed, and `put_file` took that for a user's upload.

**Fix.** The caches hand out the driver's own kind of file, which lets them upload only if it is closed whole.
A first fix had `put_file` judge the closing from the stack. An independent attempt to break it found that it dropped whole files which were written in a cleanup, and missed unclosed files and the cache's transaction.

**Cost and limits.** Such a file cannot be pickled while it is open.

**Closed by [the writing path](../../decisions/python-writing-path.md).** That fix patched fsspec, and is deleted. A write through a cache raises, and so does its read of a draft.

**Test.** `test_a_write_through_a_cache_raises_and_leaves_no_bytes` and the tests around it in python/tests/test_fsspec_wrappers.py.
