# Bug 78: random loss passes for overflow

**How it showed.** With 3% random loss and no `link_mbit`, goodput was 40 MB/s against 144 with it. With 5% loss and 2 ms of jitter, writers had nothing settled for over 4 s, as on seed 10001124.

**Cause.** The path's own loss was learnt only while the port was not busy, and jitter or an unknown link rate made it seem busy all the time.

**Fix.** Slowing down is a trial of the belief that loss is overflow (`congestion/trial.rs`). If the loss stays the same while the rate falls, it is the path's own, and the
limit goes back. That verdict ends when the loss rises, or after 30 s. The rate must fall

- to 0.9, if the offers are lost too and no queue is left;
- to 0.45, if the offers are lost too;
- otherwise to 0.2. A cable may lose only large packets, so clean offers must not rule a verdict out.

The variation of the offers' delay is jitter, and a packet has waited only if it is later than twice that. With 3% loss and no `link_mbit`, collapse.toml went from 43 to about 150 MB/s in the simulator.

| Tried | Result on full-uplink.toml |
|---|---|
| A jittery port is never busy | With 1 ms of jitter, 77 MB/s against 87. |
| A fall to 0.45 whatever the offers lose | With 128 KiB of buffer, 107 wrong verdicts and four times the repairs: ports also slow down because their neighbours take more. |

**Cost.** A port stays slow until its trial ends, which can take seconds. With 3 ms of jitter behind full uplinks, repairs rose about fivefold, though goodput rose too.
No message changed. Real machines were not measured.

**Test.** `scripts/repro/transport/jitter-and-loss-stall-writes`, lab/sim/tests/large_chunks.rs, and the transport's `random_loss_does_not_throttle_ports_of_unknown_rate` and `random_loss_among_jitter_is_no_overflow`.
