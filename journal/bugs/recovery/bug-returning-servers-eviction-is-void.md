# An eviction that only lost servers knew was void when they returned

Found by an independent test of recovery and archives.

**How it showed.** A run was evicted while most servers were off. The others were declared lost, and later returned. The run stayed `not-found`, and they erased their record of the eviction.

**Cause.** Every order of an outlived server was void. That suits a retirement, which deletes. An eviction is the only record of its chunks.

**Fix.** Such a server's seals and archives are inherited. So is its eviction, if the log has no chunk of the run once the other servers have reported. Otherwise the run counts as archived, and `evict` compares the two and brings the rest back.

**Cost.** A run that was written again meanwhile is sealed when the server returns.

**Test.** `scripts/repro/returning-servers-eviction-is-void`.
