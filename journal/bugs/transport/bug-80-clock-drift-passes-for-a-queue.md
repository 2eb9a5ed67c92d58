# Bug 80: clock drift passed for a queue

**How it showed.** With clocks that differ in speed by 1%, and no fault or loss, chunks of 4 MB went at 1.6 to 3.2 MB/s in place of 12.4 on two seeds of six.

**Cause.** A transfer's base delay was set by its first offer and only fell, so a receiver's clock that ran fast looked like a growing queue. One that ran slow hid a queue.

**Fix.** A server estimates each writer's skew from the stamps of its offers and polls, as the slope of the line under the last eight of them (`transfer/src/receiver/skew.rs`). A transfer's
base delay follows that slope. The skew is taken for 0 unless most of the marks are on the line, so one late offer or a passing queue is no skew. Data is not used, so a queue of data cannot
become the base. Letting the base rise by the largest plausible drift would have hidden every queue that grows more slowly.

On 24 seeds with drift, goodput is 12.0 to 12.4 MB/s.

**Cost.** About 200 bytes for each writer at each server, for at most 4,096 writers. No message changed. It takes three offers to show a skew, so a writer's first chunk to a server can still
be slow: 0.7 s in place of 0.36 s on four of those seeds. A change of skew takes about 2 s to follow. Real machines were not measured.

**Test.** `the_drift_that_seeds_draw_does_not_slow_chunks_of_4_mb` and `a_queue_is_still_seen_with_drift` in lab/sim/tests/clock_drift.rs, and the tests of `skew.rs`.
