# Lost servers that returned brought a retired run back

Found by an independent test of recovery and archives.

**How it showed.** A run was evicted and then retired, and only servers that `recover --lost` gave up knew of it. When they returned, `get` gave the retired bytes. If the archive was deleted, listings around the run exited 4, while `status` said `healthy`.

**Cause.** `on_archive_page` in `crates/voter/src/node/recovery.rs` [inherited such a server's eviction](bug-returning-servers-eviction-is-void.md), but voided its later retirement.

**First fix.** The retirement is inherited too, if the log has nothing of the run but that same eviction. So it cannot [take a later run of that name](bug-old-retirement-takes-a-later-evicted-run.md).

**What that left.** The retirement was still void in two cases.

- An earlier successor was told of a loss, or an earlier release kept no record of that. A later run of that name may then lie on servers that are away, and the retirement would delete it.
- The server hands over the two orders in different pages. The log does not record whose eviction it has inherited.

**Fix.** An order is acknowledged only once most servers have it, and a successor [inherits one catalogue](../../decisions/recovery-election.md). A returning server's orders are never read.

**Test.** `scripts/repro/recovery/returning-server-revives-a-retired-run`.
