# `status` forgot a damaged archive when the voters restarted

Found by its design.

**How it showed.** With no `tier` running, the cluster was `healthy` again.

**Cause.** Voters kept findings in memory.

**Fix.** The log keeps them.

**Test.** `scripts/repro/archive/restart-forgets-a-damaged-archive`
