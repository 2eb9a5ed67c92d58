# An archive that was out of reach kept unrelated parts from being retired

Found by an independent test of recovery and archives.

**How it showed.** `retire PART --chunk`, for a file with no run, exited 4 while any archive was away.

**Cause.** The search for the part's other users listed the whole cluster, evicted runs too.

**Fix.** For a file with no run it lists only what the cluster holds.

**Test.** `scripts/repro/archive/dead-archive-keeps-parts-from-being-retired`.
