# A report ruined a series that was being copied in

**Found by** an independent test of recovery.

**How it showed.** `recover --json` stored an empty chunk under the name of a pack that was on its way, so the copy got `conflict` for ever.

**Cause.** The report filled every free name before any pack.

**Fix.** A repeated report writes nothing. A `recover` that founds a log or is given an order fills only the names before packs with no time of commit: a log that has committed a pack has lost no link before it.

**Test.** `scripts/repro/recovery/report-puts-empty-packs-into-a-new-series`.
