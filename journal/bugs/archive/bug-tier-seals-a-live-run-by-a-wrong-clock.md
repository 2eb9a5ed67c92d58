# A wrong clock had `tier` seal a run that was being written

Found by independent tests of archives and of public bug reports.

**How it showed.** With its own clock two minutes ahead, or the leader's two hours behind, it sealed a run between two frames.

**Cause.** A run's age was its own calendar less the leader's.

**Fix.** [A run is sealed by a spell that `tier` has seen](../../decisions/quiet-spells.md).

**Test.** `sim --layers` draws wrong calendars, and `a_tier_that_trusts_calendars_seals_a_run_that_is_being_written` shows that it catches this.
