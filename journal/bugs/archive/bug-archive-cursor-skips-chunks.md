# A cursor within an archive skipped chunks

Found by an independent attempt to break the fixes of following and reading.

**How it showed.** After `recover`, a follower saved its cursor within an evicted run. A run that sorts earlier was then evicted. The resumed follower never gave that run's chunks.

**Cause.** That cursor, which no release has had, held only the hash of an ID. Resuming dropped all that sorted before it, whenever it was evicted.

**Fix.** The cursor is gone again. Such a follower repeats chunks, so [batches can stick](bug-batches-never-pass-an-evicted-run.md).

**Test.** `scripts/repro/archive/archive-cursor-skips-returned-chunks` and `scripts/repro/archive/archive-cursor-skips-an-evicted-run`
