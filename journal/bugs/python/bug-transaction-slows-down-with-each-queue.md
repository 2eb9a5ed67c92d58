# A transaction slowed down with each queue

**Found** by an independent test of the connectors. 16,000 small computations of Dask in one block took 42 s in place of 17 s, and their queues stayed alive.

**Cause.** [The fix for recycled buffers](bug-recycled-buffer-confuses-a-retried-block.md) kept an entry for each queue that a thread had read, and went through them all at each read.

**Fix.** Work that began within a block needs no entry for it. Another thread keeps 64, and then one for each block, which counts until that block is stored.

**Closed by [the writing path](../../decisions/python-writing-path.md).** The patch that caused it is deleted.

**Test.** python/tests/test_no_patches.py.
