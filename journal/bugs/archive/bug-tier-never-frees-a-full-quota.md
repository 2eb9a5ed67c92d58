# `tier` never freed a full quota

Found by an independent test of recovery and archives.

**How it showed.** Finished runs filled a quota within `archive_after_s`. They stayed open for ever, and every further put was `over-quota`.

**Cause.** [An earlier fix](bug-tier-seals-a-series-that-waits-for-its-quota.md) kept the newest runs open until their quota had room. But `tier` is what makes room.

**Fix.** A full quota holds a run open only until it has been quiet for three times `archive_after_s`.

**Cost.** Such runs are archived that much later.

**Test.** `scripts/repro/archive/tier-never-frees-a-full-quota`, and `a_full_quota_holds_a_run_open_but_not_for_ever` in `crates/tier/src/tier.rs`.

**Since then** [holds](../../decisions/holding-runs.md) have replaced the waits for a quota.
