# The checker expected a drained server to serve a chunk that it had given up

**How it showed.** Heavy seed 16000908 broke `holder-serves`, on 97fe7f1 too. A reader was cut off with server 4, and was told `unavailable` for two chunks that had been acknowledged with that holder.

**Cause.** The answer was right. In the case that was traced, the server had been drained, and freed its copy 0.24 s before the cut, once the log had moved it.
The checker allows that only if the history shows a later placement. Usually the audit does, but this run was retired first, and nobody had located the chunk.

**Fix.** If a chunk was retired, and no call after the read shows its placement, a drain of that holder may have moved it. The other conditions of that excuse stay.
A review took out the same excuse for failed and old disks, which no run has needed. They still need a later placement.

**Cost.** For such chunks, the checker would miss a drained holder that still has its copy and does not serve it.

**Test.** `a_drain_may_have_moved_a_chunk_that_was_retired_before_anybody_located_it` and `a_retirement_does_not_excuse_a_holder_with_an_old_or_failed_disk` in lab/check/tests/known_bad.rs. The seed's recorded history now passes.
