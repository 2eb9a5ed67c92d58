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

## The rules in detail, as of 0.3.0

### Writing

A proposal enters the leader's log once a majority has answered a heartbeat that left after it. One such round is out at a time.

One write and fsync is out at a time, and the next takes all that gathered meanwhile. Only
promises wait for it: acknowledgements of entries, votes, and a raised term. Heartbeats and their
answers never do. The leader sends and applies entries without waiting for its own disk, and counts
itself towards a majority only once it has them. A failed write stops the replica for good.

The folder has `seat` and `log-*`. Records are numbered and checksummed. A bad record is a torn
tail if it is the last, and damage otherwise; a damaged voter refuses to open, counts as an empty one, and is replaced.
Rot in the very last record looks like a tear. That makes an old disk, which is covered below.

All of the kept log is also in memory: what is not yet checkpointed, and 64 MiB before that, counting 152 bytes of overhead for each entry.
A voter's memory therefore rises until that much has been written, which takes a quarter of an hour at 180 chunks a second. Every
voter keeps up to 1 GiB for a seat that is away or lags, while its disk has room to spare, and the leader does so in any case for a live peer. Proposals are
refused as busy beyond 32 MiB uncommitted or unwritten, or 1 GiB without a checkpoint.

### Timers

| | |
|---|---|
| Heartbeat | 50 ms; the rest scale with it. 20 ms for a second after a proposal, while each is answered in that time |
| A follower stands (pre-vote first) | after 250–400 ms of silence, or 6 ms + 25 ms per seat before it once the leader's stream resets or it resigns |
| The same, under a punctual leader | 100–115 ms after a heartbeat was due. A leader is punctual after 2 s or 256 messages, unless within 30 s it was silent for 75 ms, or a replaced leader spoke within a second |
| The same, if it is also busy | after [six times its worst lateness](quick-failover.md) of the last 30 s, and 25 ms at least. A follower that has itself stalled listens for 10 ms more |
| An election is given | that again from when the vote is durable, plus two fsyncs, doubling up to 8× while one election after another runs out of time |
| Two voters ask for pre-votes at once | the one with the older log, or else the higher seat, withdraws |
| After irregular heartbeats | the waits for a heartbeat or its answer grow by up to 600 ms, and shrink again within a second or two |
| The leader resigns, and says so | after 400 ms without a majority, or after 2 s in which its proof of one was always over 700 ms old |
| The leader hands over | when one write to its disk has taken 2 s, and a majority of the others have stored more |
| The same, by the voter's rule | when its checkpoint has taken 5 s, and another voter's take under a quarter as long |
| A slow leader is replaced | when a majority finds that it [would commit six times as soon](racing-the-leader.md) (`voter/src/races.rs`). Each follower times messages that go the way of a commit, and once one takes 50 ms, the same to the other followers. That race lasts 300 ms at least, and twice as long for each leader so replaced within 30 s of the last |
| `leader_in_touch` turns false | within 700 ms of a cut, one-way ones too, whatever was frozen or delayed: proof is dated by when its question left |
| A read fails | after 1 s |

Time that a process oversleeps is not counted, so a pause does not look like the others' silence.
Safety depends on none of this.

### Reads, seats and snapshots

A voter batches its reads and asks the leader, which answers with its commit index once a majority
has answered a later heartbeat. The read is ready when the voter has applied that far.

Seats change one at a time: add a learner, promote it once it has caught up, remove. With two of five or three of seven voters missing, a lost seat [goes before the promotion](../bugs/consensus/bug-promotion-beside-lost-voters.md), so that the log never needs the newcomer. Only a successor that [lacks room for a fourth voter](../bugs/recovery/bug-full-disks-leave-too-few-voters.md) promotes one that has not. IDs are never
reused. A removed seat that speaks is told so and otherwise ignored.
With no server to spare, a seat is removed before its server is given a new one. If that leaves three voters of four, [three stay a majority](../bugs/consensus/bug-reseating-leaves-two-a-majority.md), and the log counts as one of four below.

A change takes effect when it is committed. While a change of voters is uncommitted the log does not grow, and an election or a commit needs a majority of
both the old and the new voters. So whatever is decided after the change has a majority of the new ones, whom alone a restarted voter may ask.

The caller streams snapshots itself and stores a `Position` with every checkpoint. If that is ahead
of the log, at `open` or `installed`, the log starts again there, so a crash at any point is safe.
