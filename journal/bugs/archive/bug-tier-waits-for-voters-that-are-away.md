# `tier` archived nothing for up to 48 s after a voter's failure

Found by the slow jobs `archive-soak` and `fullness`.

**How it showed.** A tight cluster filled, and refused writes.

**Cause.** To know of all holds, `tier` needed every voter, or most of them after 30 s with a leader.

**Fix.** [Holds are in the log](../../decisions/holds-in-the-log.md).

**Test.** `scripts/repro/archive/tier-waits-for-voters-that-are-away`, and those two jobs
