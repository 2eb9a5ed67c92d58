# `tier` archived nothing for up to 48 s after a voter's failure

Found by the slow jobs `archive-soak` and `fullness`.

**How it showed.** A tight cluster filled, and refused writes.

**Cause.** To know of all holds, `tier` needed every voter, or most of them after 30 s with a leader.

**Fix.** [Holds are in the log](../../decisions/holds-in-the-log.md).

**Still open.** With the Python package of 0.3.0 as its client, the case took 32 to 35 s in three runs of seven. That was not traced.

**Test.** `scripts/repro/archive/tier-waits-for-voters-that-are-away`, and those two jobs
