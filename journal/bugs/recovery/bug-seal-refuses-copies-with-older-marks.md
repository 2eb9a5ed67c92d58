# A sealed run refused its own chunks for the age of their marks

**Found by** an independent test of upgrades.

**How it showed.** After a recovery beside full disks, a seal and a second recovery, hundreds of chunks with three sound copies stayed `unavailable`.

**Cause.** A mark that was older than the seal was taken for that of a chunk which the seal had not counted.

**Fix.** [Late copies](../../decisions/late-copies.md). Such a mark voids the count instead.

**Test.** `a_chunk_that_a_seal_may_not_have_counted_voids_the_count`, and `scripts/repro/recovery/old-marks-are-given-up`.
