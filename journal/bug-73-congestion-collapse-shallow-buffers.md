# Bug 73: behind shallow buffers, repairs take goodput below unicast's (open)

**How it showed.** With gigabit ports, uplinks of 4 Gb/s and 512 KiB for each switch, 65% of the writers' bytes are repairs, and goodput is 66% of `fanout`'s.
After the other fixes to the transport it is 566 MB/s against fcecef5's 635, on one seed. That difference was not traced.

**Cause.** A buffer that overflows before 200 µs of delay shows never counts as busy, so its loss is learnt as the path's own and tolerated (`transfer/src/receiver/congestion/signal.rs`).

**Fix.** Not tried yet. The lead is an experiment: when the learnt loss passes about 2%, cut the rate for a while, and keep the estimate only if the loss does not fall.

**Test.** `scripts/repro/congestion-collapse-shallow-buffers`, which CI expects to fail.
