# Driving raft-rs without its Ready loop

**Problem.** Voters share a disk with chunk writes, so an fsync can take hundreds of milliseconds,
longer than an election timeout. Reading raft-rs 0.7.0 showed that `RawNode` marks *every* message
of a follower as waiting for persistence, heartbeat answers included, and hands out committed
entries only up to what is persisted locally. Its election timeouts are unseeded, and its ReadIndex
is unsafe when a context repeats.

| Option | Verdict |
|---|---|
| `RawNode`, with timeouts above the worst fsync | Failover takes seconds. Not built. |
| `RawNode`, picking heartbeat answers out of each `Ready` | The leader still applies only after its own fsync. Not built. |
| `Raft` itself, with our timers, reads and snapshots | Chosen. It leans on public fields of a pinned version. |

`Raft` is never ticked, so a replica wakes only for a deadline, and raft-rs's random timeout is
never consulted. Reads use a round counter in our own heartbeats, so there are no contexts to
repeat. Snapshots never pass through raft-rs: committed state is true whoever sends it.

## Stalls

From the fault to the next commit, in the simulation: 200 seeds each, 0.05–1 ms one way, fsyncs of
0.5–1 ms, measured in steps of 5 ms.

| Fault | Median | Longest |
|---|---|---|
| Hand-over | 10 ms | 10 ms |
| Leader killed, streams reset | 20 ms | 20 ms |
| Leader silent | 265 ms | 540 ms |
| Leader can send but not hear | 395 ms | 420 ms |
| Leader silent, every fsync 400–800 ms | 2,185 ms | 3,950 ms |

The last row is mostly fsyncs in a row: the vote, then the new leader's first entries. With fsyncs
of up to 900 ms and a healthy leader, 20 seeds had no election.

## The log in memory

Reading old entries back from disk would need a second kind of asynchronous work and a cache.
Instead all of the kept log stays in memory, up to 1 GiB behind the checkpoint. By arithmetic, at
300 bytes a decision, that lets a snapshot take six minutes at 10,000 decisions a second, but only
36 s at 100,000. If snapshots outlast it, raise `max_retain_bytes` or build the reading back.

## Throughput

`examples/log_throughput`: five replicas on one thread, real fsyncs on one shared disk, no network,
256 commands in flight, on a machine busy with other builds.

| Command | Commands/s | MB/s | Median | p99 |
|---|---|---|---|---|
| 300 B (one run) | 73,784 | 22 | 2.4 ms | 12 ms |
| 32 KiB (three runs) | 4,713–5,329 | 154–175 | 36–50 ms | 92–97 ms |

100,000 decisions a second at 300 bytes is 30 MB/s, a fifth of the batched figure.
