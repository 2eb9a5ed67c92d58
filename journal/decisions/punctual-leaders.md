# A punctual leader is missed sooner

## The problem

A frozen leader stalled writes for 280 ms, nearly all of it the election timeout of 250 to 400 ms. That timeout suits starved hosts, on which an election only adds load.

## Options

- **Halve the timers.** Every stall of 125 to 250 ms would cost an election, since the slack that late heartbeats earn is gone within two seconds. Not built.
- **A short timeout only after a long calm.** Chosen. A follower stands 100 to 115 ms after a heartbeat was due, if none came over 25 ms late for 30 s. Otherwise it keeps the old timers.
  A majority must be that calm, or their leases refuse the pre-vote. A replaced leader that speaks within a second counts as a late heartbeat.
- **Heartbeats every 20 ms while there are writes.** Added, since a heartbeat could be due 50 ms after the freeze. Each waits for the last one's answers, so a slow link gets no more than before, and the silence that is tolerated stays 100 ms.

## Measured

Simulated, with and without the change:

| | Before | After |
|---|---|---|
| `leader-failure.toml`, longest stall, seeds 1 to 10: median, and range | 280 ms, 254 to 334 | 123 ms, 110 to 163; two are over 150 |
| Elections when nine servers on slow shared cores go from idle to overload twice, four seeds | 0 | 0 |
| Elections when all voters' links fall to 4 Mb/s after a calm, four seeds | 2 | 2 |

That was with heartbeats every 50 ms, and 100 to 130 ms. With both changes, the same ten seeds give a median of 121 ms, and 93 to 131.

On eight real servers behind the relay, in a debug build on four shared cores, with 200 writes of 100 kB a second, seven freezes stalled writes for 112, 117, 123, 125, 126, 127 and 180 ms. In the last run the median write took four times as long as in the others, as a simulation shared those cores.

## A busy leader's probation

A new leader was punctual only after 2 s. The [campus](../runs/campus.md) loses its leader sooner, and stalled for 270 ms or more.

| Option | Campus, seed 1, one run each |
|---|---|
| As it was | 197.8 GB/s; 173 frames lost; p99 516 ms |
| No probation. A leader among starved voters then loses the lead, which a test forbids | 197.8; 1; 382 |
| **It also ends once the leader has been heard 256 times** (ad563b9e) | 198.8; 0; 363, at 18e66cc1 |

An idle leader needs over 2 s for so many messages, so only a busy one gains. Seeds 2 and 3 then lost 2 frames and none.

## Cost

A first stall of 100 to 250 ms on a calm cluster now costs an election. No timeout under 150 ms can avoid that, as such a stall looks like a freeze. Further ones within 30 s of each other cost none.
On hosts or links that often delay a heartbeat by 25 ms, nothing is gained.
