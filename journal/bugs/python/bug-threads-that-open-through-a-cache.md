# Threads that opened files through a cache lost bytes, or got `RuntimeError`

Found by an independent test of the [fix for a second opener](bug-cache-serves-a-failed-transactions-bytes.md).

- In a transaction, two threads appended to one file through a `simplecache::` URL. Nobody got an error, and one's bytes were lost.
- Threads that opened their own files with `xb` got `RuntimeError` within seconds. That fix had caused this.

**Cause.** Open files were known by the name of the cache's copy, and fsspec gives each thread a cache with a folder of its own. And their table was read while other threads added to it.

**Fix.** They are known by their ID, and one lock covers the check and the entry.

**Cost.** Openings for writing through caches take turns, and one with `a` or `x` asks the cluster meanwhile. Two clusters' files with one ID count as the same.

**Closed by [the writing path](../../decisions/python-writing-path.md).** That fix patched fsspec, and is deleted. A write through a cache raises, and so does its read of a draft.

**Test.** `test_a_write_through_a_cache_raises_and_leaves_no_bytes` and the tests around it in python/tests/test_fsspec_wrappers.py.
