# A failed write is adopted once the log has forgotten a loss

**Found** by an independent test of the fixes for recovery. Servers that were declared lost returned with files that omitted `more_data`. A late server's copies of failed writes were then adopted under acknowledged IDs, with no `--adopt`.

**Cause.** A server that registered no longer counted as lost, and nor did the disks that it omitted. So `has_every_mark` turned true too soon. And a second `recover` with no table knew of no earlier loss.

**Fix.** The recalled disks that a lost server does not offer stay lost. Unmarked copies are therefore withheld until a marked one returns, or an admin adopts them.

The map, which every server saves, also says that a loss was ever declared. Each later successor then withholds too.

**Cost.** Once a cluster has lost a disk in a recovery, writes in flight need `--adopt` after every later one. A cluster that an earlier release has recovered counts as such.

**Test.** `a_disk_that_a_lost_server_returns_without_stays_lost`, `an_earlier_logs_loss_is_enough_to_withhold_an_unmarked_copy`, and `scripts/repro/recovery/failed-write-is-adopted-once-a-loss-is-forgotten --twice`.
