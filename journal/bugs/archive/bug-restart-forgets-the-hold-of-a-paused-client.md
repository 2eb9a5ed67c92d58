# A restart of all voters forgot the hold of a paused client

Found by an independent test of archives.

**How it showed.** Its run was sealed after 5 s of silence, where 30 s are promised.

**Cause.** Voters kept holds in memory, and were believed after 3 s.

**Fix.** [Holds are in the log](../../decisions/holds-in-the-log.md).

**Test.** `scripts/repro/archive/restart-forgets-the-hold-of-a-paused-client`, `voter/src/holds/tests.rs`, and `sim --layers`
