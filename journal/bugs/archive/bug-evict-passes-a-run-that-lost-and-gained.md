# `evict` passed a run that had lost one chunk and gained another

Found by an independent test of suspected faults.

**How it showed.** A late server brought a chunk back between `evict`'s comparison and its order. The chunk was read, and then deleted.

**Cause.** The log's own guard compared the run's count with the archive's.

**Fix.** The order carries the log's identity, its number of retirements and the run's totals at the comparison. A run shrinks only by a retirement, so if all are the same, so are its IDs. Otherwise the order is void.

**Cost and limits.** `an_eviction_is_void_if_its_run_has_gained_a_chunk_since_the_comparison`

**Test.** A new kind of order, which earlier programs cannot read. After `recover`, an order for any other run makes `evict` send its own again.
