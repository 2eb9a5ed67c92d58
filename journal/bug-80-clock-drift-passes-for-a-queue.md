# Bug 80: clock drift passes for a queue (open)

**How it showed.** With clocks that differ in speed by 1%, and no fault or loss, chunks of 4 MB go at 1.6 to 3.2 MB/s in place of 12.4 on two seeds of six.

**Cause.** A transfer's base delay is set by its first offer and only falls (`transfer/src/receiver/inbound.rs`), so a receiver's clock that runs fast looks like a growing queue.

**Fix.** Not tried yet. Letting later offers raise the base looks too slow: at 1% the threshold of 200 µs is passed in 20 ms, and a flowing transfer's offers are much rarer.

**Test.** `the_drift_that_seeds_draw_does_not_slow_chunks_of_4_mb`, which CI expects to fail.
