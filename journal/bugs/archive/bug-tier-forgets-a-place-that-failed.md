# `tier` forgot a place that had failed

Found by an independent trial as a facility.

**How it showed.** With the first place full, the run counted as archived, no gauge rose, and the place was not tried again until the eviction.

**Cause.** An archived run had no step.

**Fix.** [The log records every place](../../decisions/every-place-counts.md). An archived run that lacks a place has a step, and the failure is a finding in `status`.

**Still open.** The finding for an open run at a mistyped place stays after the policy is corrected. By reading, it goes when the run is written to or archived.

**Test.** `scripts/repro/archive/tier-forgets-a-place-that-failed`
