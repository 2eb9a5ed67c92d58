# An eviction that only lost servers knew was void when they returned

Found by an independent test of recovery and archives.

**How it showed.** A run was evicted while most servers were off. The others were declared lost, and later returned. The run stayed `not-found`, and they erased their record of the eviction.

**Cause.** Every order of an outlived server was void. That suits a retirement, which deletes. An eviction is the only record of its chunks.

**Fix.** Such a server's seals and archives are inherited. So is its eviction, if the log has no chunk of the run once the other servers have reported. Otherwise the run counts as archived, and `evict` compares the two and brings the rest back.

Meanwhile the rest is read from the archive. Once a server or a disk has been declared lost, the log sends a reader there for each ID that has no record, if the run's chunks or bytes are not as many as its archive's (`crates/voter/src/queries/reading.rs`). That also serves chunks that `recover` has lost from an archived run.

**Cost.** A run that was written again meanwhile is sealed when the server returns. After a loss, `not-found` in an archived run that has lost or gained chunks needs its archive, and so do its S3 objects.

**The second fix.** The first left listings short, and failed after new keys, a new archive or an inner retirement. An eviction now frees nothing until most servers have it in [the catalogue](../../decisions/catalogue.md), so no minority can be alone in knowing of one.

**Test.** `scripts/repro/recovery/returning-servers-eviction-is-void`.
