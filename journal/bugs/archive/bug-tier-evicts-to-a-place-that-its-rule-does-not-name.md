# `tier` evicted a run to a scratch copy

Found by an independent test of archives.

**How it showed.** After `archive RUN scratch` by hand, a rule with one place never wrote its own. Clearing the scratch folder lost the run.

**Cause.** With one place, any recorded archive would do.

**Fix.** [The log records every place](../../decisions/every-place-counts.md). A rule demands each of its places, as soon as the run is archived anywhere.

**Test.** `scripts/repro/archive/tier-evicts-to-a-place-that-its-rule-does-not-name`
