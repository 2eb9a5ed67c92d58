# A run that was written again cannot be archived once lost servers return (open)

Found by an independent test of recovery and archives.

**How it shows.** Only servers that `recover --lost` gives up know of an eviction. The run's IDs take other bytes, and those servers return. `stage` says that the run is archived at the old place, `evict` exits 4, and `archive` exits 7. So the new bytes get no archive, and their space is not freed.

Seen once: if a new run with other IDs was archived before they returned, the old archive is dropped, and its chunks stay `not-found` after `evict`.

**Cause.** `on_archive_page` in `crates/voter/src/node/recovery.rs` inherits such a server's archive even if the log has chunks of the run.

**No fix has been tried.** To void that archive would drop [the only record of the chunks that were not written again](bug-returning-servers-eviction-is-void.md).

**Test.** `scripts/repro/returned-archive-wedges-a-rewritten-run` is expected to fail.
