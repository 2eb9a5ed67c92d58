# A small read waited 5 s behind large ones, and ended as `busy`

**How it showed.** Seed 23008360 broke `reads-answered` at 93d5ffc6. A reader at 100 Mb/s asked for more chunks of 4 MB than its link carried. Some reads of 20 kB took 10 ms, and others ran out of time.

**Cause.** Replies on a stream come in order. A stream that keeps delivering is not silent, so nothing behind its large replies was hedged.

**Fix.** A small read takes a stream of its own if the large replies ahead of it would take 40 ms. If the holder closes that stream unanswered, the read takes its turn on the first.
Hedging it would only have found the shortest of three queues.

**Cost.** One more stream from such a reader to a holder, closed after 2 s of idleness.

**Test.** `a_small_fetch_does_not_wait_behind_large_replies` and `a_small_fetch_takes_its_turn_at_a_holder_that_refuses_another_stream` in crates/links.
