# A failed write is adopted once the log has forgotten a loss (partly open)

**Found** by an independent test of the fixes for recovery. Servers that were declared lost returned with files that omitted `more_data`. A late server's copies of failed writes were then adopted under acknowledged IDs, with no `--adopt`.

**Cause.** A server that registered no longer counted as lost, and nor did the disks that it omitted. So `has_every_mark` turned true too soon.

**Fix.** The recalled disks that a lost server does not offer stay lost. Unmarked copies are therefore withheld until a marked one returns, or an admin adopts them.

**Test.** `a_disk_that_a_lost_server_returns_without_stays_lost`.

**Still open.** A second `recover` with no table knows of no earlier loss, and adopts what the first withheld. No fix has been tried. `scripts/repro/failed-write-is-adopted-once-a-loss-is-forgotten --twice` shows it.
