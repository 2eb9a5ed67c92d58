# `tier` sealed the runs that a full cluster had stopped, as soon as room returned

Found by an independent test of archives.

**How it showed.** A scan's next frame, two seconds later, got `sealed`.

**Cause.** The full time was discounted only while it lasted.

**Fix.** [A run is sealed by a spell that `tier` has seen](../../decisions/quiet-spells.md).

**Test.** `scripts/repro/archive/tier-seals-a-waiting-run-when-room-returns`, and the tests in `tier/src/quiet.rs`
