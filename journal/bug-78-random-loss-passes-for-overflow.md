# Bug 78: random loss passes for overflow (open)

**How it showed.** With 3% random loss and no `link_mbit`, goodput is 40 MB/s against 144 with it. With 5% loss and 2 ms of jitter, writers have nothing settled for over 4 s.

**Cause.** The path's own loss is learnt only while the port is not busy, and jitter or an unknown link rate makes it seem busy all the time.

**Fix.** Not tried yet, beyond [earlier attempts](congestion-control.md#measuring-the-ports-rate-did-not-help). The lead is that of [bug 73](bug-73-congestion-collapse-shallow-buffers.md).

**Test.** `scripts/repro/jitter-and-loss-stall-writes`, `random_loss_does_not_throttle_ports_of_unknown_rate` and `drawn_seeds_keep_every_promise_with_frames_of_4_mb`, which CI expects to fail.
