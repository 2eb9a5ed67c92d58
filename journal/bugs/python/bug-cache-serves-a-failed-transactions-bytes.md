# A cache served the bytes of a failed transaction

**Found** by an independent test of the connectors. A block wrote other bytes for a stored ID through `simplecache::`, and was refused. Reads through that cache then gave the refused bytes, in later processes too.

**Cause.** A cache writes a new file in the place of its copy of that ID. It also copied drafts that it read.

**Fix.** A new file has a name of its own, and is deleted after its upload. What a cache reads of drafts goes into a folder for that transaction. So its copies come only from the cluster.

An independent test broke the first version in four ways. The new name hid the file's extension, so NumPy wrote beside it and an empty file was stored. Drafts were read where they lay, so they were not decompressed, and could go in mid-read, also with their block. And a draft that came during a read was still copied.
The second version told a draft's versions apart by size and time, which can stay the same. It now goes by when the draft was closed.
It also let two openers append to copies of their own, and lost the first one's bytes. The second is now refused, as it is without a cache.

**Cost.** The first read of a file that was written through a cache fetches it. A block's folder of copies stays until the cache is cleared.

**Still open.** `fs.get` finds no draft if its target lies directly in a cache's folder, since it passes for the cache's own fetch. `test_a_draft_can_be_copied_into_a_caches_folder` is expected to fail.

**Test.** `test_a_cache_keeps_no_bytes_of_a_refused_block`, the five tests after it, and in scripts/repro `cache-serves-a-failed-transactions-bytes`, `cache-stores-an-empty-file-for-a-writer-by-name`, `cache-gives-a-draft-undecompressed`, `cache-loses-a-draft-while-it-reads-it` and `cache-keeps-a-draft-that-came-during-a-read`.
