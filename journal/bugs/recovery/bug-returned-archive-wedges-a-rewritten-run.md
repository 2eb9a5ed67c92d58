# A run that was written again could not be archived once lost servers returned

Found by an independent test of recovery and archives.

**How it showed.** Only servers that `recover --lost` gave up knew of an eviction. The run's IDs took other bytes, and those servers returned. `evict` exited 4, and `archive` exited 7. So the new bytes got no archive, and their space was not freed.

**Cause.** The log inherits such a server's archive, since that is [the only record of the chunks that were not written again](bug-returning-servers-eviction-is-void.md). `archive` takes over all that the recorded archive has and the cluster lacks, and refused where the two had other bytes for one ID.

**Fix.** At another place, the new archive gets the cluster's bytes, which are the ones that readers get (`crates/tier/src/only_copies.rs`), if [every ID of the old one was written again](../archive/bug-returned-archive-mixes-two-series.md). The old archive stays as it is, and a warning says that only it has the former bytes.
At the same place `archive` still refuses, and asks for another. `stage` names the old archive until then, and `evict` refuses it.

**What that left.** If only some of its IDs were written again, the run cannot be archived or evicted. Taking over the others was tried, and joined two measurements.

**How it ended.** An eviction is on most servers before it counts, and no returning server's orders are read. So no archive returns to a run that was written again. `scripts/repro/recovery/returning-servers-eviction-is-void` tests that.
