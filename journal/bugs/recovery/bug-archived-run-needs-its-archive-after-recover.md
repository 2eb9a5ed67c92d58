# After `recover`, a run that was only archived needed its archive

Found by an independent attempt to break the fixes for recovery.

**How it showed.** A run was archived, a run within it was retired, and a `recover` lost nothing. Where the archive was out of reach, absent IDs were `unavailable`. So were S3 objects, since the gateway looks for their side chunks.

**Cause.** The fix for [void evictions](bug-returning-servers-eviction-is-void.md) sent every absent ID to the archive if the run's totals differed from the archive's. They also differ by a retired inner run.

**Fix.** The log does so only if a server or a disk was ever declared lost, or an earlier release made a recovery. Otherwise it has a record of every chunk.

That still left every later run of such a cluster, as a second test showed. So a run with a retired inner run is never sent there. Totals cannot tell that from lost chunks, which there stay `not-found` until `evict`.

**Test.** `scripts/repro/recovery/archived-run-needs-its-archive-after-recover`, and `scripts/repro/recovery/archived-run-needs-its-archive-long-after-a-loss`.
