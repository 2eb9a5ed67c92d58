# An evicted run's only copy could rot unnoticed

**How it showed.** An audit of the documents found it. A byte changed in the archive of an evicted run. The chunk was gone, but `status` said `healthy`.

**Cause.** An eviction handed the run to one archive, and only `archived verify` read that again.

**Fix.** [`tier` scrubs, `status` shows the findings, and a rule can demand two places](../../decisions/scrubbing-archives.md).

**Test.** `scripts/repro/archive/rotten-archive-goes-unnoticed`
