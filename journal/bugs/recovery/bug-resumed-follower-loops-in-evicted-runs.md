# After `recover`, a resumed follower repeated evicted chunks for ever

Found by an independent check of records under load. A follower that resumed from an evicted chunk's cursor got 12 of 6,012 IDs, again and again.

**Cause.** It searches all evicted runs on its way into each successor's numbers, and judged that by a page's next cursor. With more than a page of unordered chunks that cursor is a hash, which always passed for a later log's.
Such a resume became possible with [cursors for evicted chunks](../archive/bug-batches-never-pass-an-evicted-run.md).

**Fix.** An unordered cursor starts no second search.

**Test.** `scripts/repro/recovery/resumed-follower-loops-in-evicted-runs`, which failed without the fix.
