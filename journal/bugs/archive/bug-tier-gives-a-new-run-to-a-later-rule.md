# `tier` gave a new run to a later rule

Found by an independent test of policies.

**How it showed.** A quarter of the runs that were sealed during a survey went to the catch-all rule's scratch folder, and were evicted there.

**Cause.** A run belonged to the first rule whose listing had it, and the rules are listed one after another.

**Fix.** Its name alone decides.

**Test.** `scripts/repro/archive/tier-gives-a-new-run-to-a-later-rule`
