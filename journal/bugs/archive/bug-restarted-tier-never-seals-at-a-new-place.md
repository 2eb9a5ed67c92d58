# A `tier` that restarted often never sealed a run at a new place

Found by an independent test of archives, before 0.4.0 was released. 0.3.0 did not have it.

**How it showed.** With restarts every 4 s and a rule of 8 s, the run stayed open.

**Cause.** The [quiet spells](../../decisions/quiet-spells.md) are saved only in a marked folder, and only the first seal made the mark.

**Fix.** `tier` marks the folder for its ledger, behind the same guard against missing mounts as a seal. It first waits for a tenth of `archive_after_s`, or 10 minutes at most, since a mount may come later than `tier`.

**Cost.** A bare mount point that the guard cannot recognize is marked sooner than it was. A `tier` that never lives as long as that wait still saves nothing there.

**Test.** `scripts/repro/archive/restarted-tier-never-seals-at-a-new-place`
