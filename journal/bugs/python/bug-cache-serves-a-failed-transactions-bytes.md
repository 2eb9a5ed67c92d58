# A cache served the bytes of a failed transaction

**Found** by an independent test of the connectors. A block wrote other bytes for a stored ID through `simplecache::`, and was refused. Reads through that cache then gave the refused bytes, in later processes too.

**Cause.** A cache writes a new file in the place of its copy of that ID. It also copied drafts that it read.

**Fix.** A new file has a name of its own, and is deleted after its upload. A cache reads drafts where they lie. So its copies come only from the cluster.

**Cost.** The first read of a file that was written through a cache fetches it.

**Test.** `test_a_cache_keeps_no_bytes_of_a_refused_block`, the test after it, and `scripts/repro/cache-serves-a-failed-transactions-bytes`.
