# A cache served the bytes of a failed transaction

**Found** by an independent test of the connectors. A block wrote other bytes for a stored ID through `simplecache::`, and was refused. Reads through that cache then gave the refused bytes, in later processes too.

**Cause.** A cache writes a new file in the place of its copy of that ID. It also copied drafts that it read.

**Fix.** A new file has a name of its own, and is deleted after its upload. What a cache reads of drafts goes into a folder for that transaction. So its copies come only from the cluster.

An independent test broke the first version in four ways. The new name hid the file's extension, so NumPy wrote beside it and an empty file was stored. Drafts were read where they lay, so they were not decompressed, and could go in mid-read, also with their block. And a draft that came during a read was still copied.
The second version told a draft's versions apart by size and time, which can stay the same. It now goes by when the draft was closed.
It also let two openers append to copies of their own, and lost the first one's bytes. The second is now refused, as it is without a cache.

**Cost.** The first read of a file that was written through a cache fetches it. A block's folder of copies stays until the cache is cleared.

**Closed by [the writing path](../../decisions/python-writing-path.md).** That fix patched fsspec, and is deleted. A write through a cache raises, and so does its read of a draft.

**Test.** `test_a_write_through_a_cache_raises_and_leaves_no_bytes` and the tests around it in python/tests/test_fsspec_wrappers.py.
