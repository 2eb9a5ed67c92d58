# `tier` freed nothing if it started on a full cluster

Found by an independent test of archives, before 0.4.0 was released. 0.3.0 did not have it.

**How it showed.** The oldest run had a rule of 30 days, or a place that failed. No run of another rule was sealed, so writers stayed refused.

**Cause.** Time in a full cluster counted for [one run alone](../../decisions/quiet-spells.md), whether or not that could go.

**Fix.** Each rule has an idlest run. They count in order, up to the first that is due and has not failed. A failure passes over the whole rule, so that a place with no room does not have all its waiting runs sealed in turn.

**Cost.** If no older run can go, a run whose writer waits for room without a hold may be sealed. A run that always fails still holds up the open runs of its own rule while the cluster is full.

**Test.** `scripts/repro/archive/tier-started-on-a-full-cluster-frees-nothing`
