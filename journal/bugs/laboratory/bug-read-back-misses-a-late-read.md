# The simulator's read-back missed a chunk that a late read had seen

**How it showed.** Seed 22001164 broke `survives`: a chunk was "never read back". It had its record and three good copies.

**Cause.** Its put was never acknowledged. One of the simulator's own direct reads got it 19 ms after the read-back had listed the promised chunks.

**Fix.** The read-back waits until those reads have ended. The product and the checker are unchanged.

**Test.** `a_chunk_that_is_first_seen_as_the_cluster_heals_is_read_back` in lab/sim/tests/seeds.rs. A change of timing may draw that seed anew.
