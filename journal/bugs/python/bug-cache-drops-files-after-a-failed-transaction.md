# A cache dropped every file after its transaction failed

**Found** by an independent test of the connectors. A `simplecache` transaction met an outage at its end. Later files of that process were closed with no error, and never stored.

**Cause.** fsspec leaves the cache in its transaction if the upload raises, and shares the instance.

**Fix.** The driver ends the transaction of a cache over it, whatever the outcome.

**Closed by [the writing path](../../decisions/python-writing-path.md).** That fix patched fsspec, and is deleted. A write through a cache raises, and so does its read of a draft.

**Test.** `test_a_write_through_a_cache_raises_and_leaves_no_bytes` and the tests around it in python/tests/test_fsspec_wrappers.py.
