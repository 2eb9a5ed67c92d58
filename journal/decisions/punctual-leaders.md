# A punctual leader is missed sooner

## The problem

A frozen leader stalled writes for 280 ms, nearly all of it the election timeout of 250 to 400 ms. That timeout suits starved hosts, on which an election only adds load.

## Options

- **Halve the timers.** Every stall of 125 to 250 ms would cost an election, since the slack that late heartbeats earn is gone within two seconds. Not built.
- **A short timeout only after a long calm.** Chosen. A follower stands 100 to 130 ms after a heartbeat was due, if none came over 25 ms late for 30 s. Otherwise it keeps the old timers.
  A majority must be that calm, or their leases refuse the pre-vote. A replaced leader that speaks within a second counts as a late heartbeat.

## Measured

Simulated, with and without the change:

| | Before | After |
|---|---|---|
| `leader-failure.toml`, longest stall, seeds 1 to 10: median, and range | 280 ms, 254 to 334 | 123 ms, 110 to 163; two are over 150 |
| Elections when nine servers on slow shared cores go from idle to overload twice, four seeds | 0 | 0 |
| Elections when all voters' links fall to 4 Mb/s after a calm, four seeds | 2 | 2 |

It was not measured on real processes.

## Cost

A first stall of 100 to 250 ms on a calm cluster now costs an election. No timeout under 150 ms can avoid that, as such a stall looks like a freeze. Further ones within 30 s of each other cost none.
On hosts or links that often delay a heartbeat by 25 ms, nothing is gained.
