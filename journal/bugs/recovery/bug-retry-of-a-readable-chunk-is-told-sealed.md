# A retry of a chunk that only its archive had was told `sealed`

**Found by** an independent check of clients' records.

**How it showed.** After a recovery, `get` read the chunk from the archive, and a put of the same bytes exited 10.

**Cause.** Only lookups asked whether the archive has more than the log.

**Fix.** The answer to a barred write asks that too. `locate` still gives such a chunk the generation of an evicted one.

**Test.** The case of this name in `scripts/repro/recovery`.
