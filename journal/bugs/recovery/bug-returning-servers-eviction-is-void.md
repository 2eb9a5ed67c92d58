# An eviction that only lost servers knew was void when they returned (partly open)

Found by an independent test of recovery and archives.

**How it showed.** A run was evicted while most servers were off. The others were declared lost, and later returned. The run stayed `not-found`, and they erased their record of the eviction.

**Cause.** Every order of an outlived server was void. That suits a retirement, which deletes. An eviction is the only record of its chunks.

**Fix.** Such a server's seals and archives are inherited. So is its eviction, if the log has no chunk of the run once the other servers have reported. Otherwise the run counts as archived, and `evict` compares the two and brings the rest back.

Meanwhile the rest is read from the archive. Once a server or a disk has been declared lost, the log sends a reader there for each ID that has no record, if the run's chunks or bytes are not as many as its archive's (`crates/voter/src/queries/reading.rs`). That also serves chunks that `recover` has lost from an archived run.

**Cost.** A run that was written again meanwhile is sealed when the server returns. After a loss, `not-found` in an archived run that has lost or gained chunks needs its archive, and so do its S3 objects.

**Still open.**

- Listings lack those chunks until `evict`. They cannot wait for it, since `evict` itself compares a listing.
- The old archive is not inherited if the run was archived anew before the servers returned. The log has one archive for a name.
- They stay `not-found` if [a run within it is retired](bug-archived-run-needs-its-archive-after-recover.md).
- After new keys the orders are void, since a thief may have made them up.

**Test.** `scripts/repro/returning-servers-eviction-is-void`, and `a_chunk_that_only_the_archive_has_is_read_before_the_eviction`. `a_chunk_that_only_the_archive_has_is_listed_before_the_eviction` is expected to fail.
