# A killed `archive` filled its disk

Found by an independent test of what the code assumes of devices and services.

**How it showed.** Each later try failed for want of the space that its own dead draft took.

**Cause.** Drafts were removed only after success.

**Fix.** A draft is locked while it is written, and unlocked ones are removed at the start.

**Cost and limits.** Where locks do not reach other hosts, an archiver may remove a live draft, whose writer then fails and must try again.

**Test.** `only_the_drafts_of_dead_archivers_are_removed`
