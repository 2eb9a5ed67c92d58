# Archiving a rewritten run mixed two series

Found by an independent test of the fixes for archives.

**How it showed.** Only lost servers knew that a series of 8 frames was evicted. It was measured again with 3 frames, and they returned. After `archive` and `evict`, it had the 3 new frames and 5 of the old.

**Cause.** [An earlier fix](../recovery/bug-returned-archive-wedges-a-rewritten-run.md) left out only the rewritten IDs of the returned archive, and took over the others.

**Fix.** `archive` exits 7 if the returned archive has both kinds. Leaving the others out was weighed, but they were acknowledged, and would then be `not-found`.

**Cost.** Such a run cannot be archived or evicted. It must be copied to a new name, and retired.

**Test.** `scripts/repro/returned-archive-mixes-two-series`

**How it ended.** An eviction is now on most servers before it counts, so no archive returns with a server. `scripts/repro/recovery/returning-servers-eviction-is-void` has replaced that script.
