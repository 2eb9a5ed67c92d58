# Offering the log more than it can commit

Real runs are from a shared machine. Simulated ones replay exactly, at the commit that added this entry or close before.

## The test bites

```sh
cargo build --release --features chunkcast-wire/plant
CHUNKCAST_PLANT=no-batching target/release/chunkcast bench workloads/log-overload.toml \
    --fabric sim --no-faults --set duration_s=3 --set drain_s=1
```

With one entry for each claim and no bound on those that wait, 577 of 29,998 frames were acknowledged and 29,426 were
lost. After the first second the rate was 2.5 a second, nobody was told `busy`, and the checker reported 213 violations.
Build again without the feature afterwards.

## The first defence was not enough

Voters called the log overloaded at 2 MiB uncommitted or 256 entries unapplied, and a server refused at 16,384 copies in
progress. `chunkcast bench-log --seconds 6 --rate 600000` showed what those counts mean in time. Entries grow with the load,
so 256 of them could be 128 MiB, and 16,384 copies are seconds of work. A voter that lags by a second sends its servers
elsewhere, and each then repeats all its claims.

| Options | |
|---|---|
| Lower the counts | They must suit a healthy log, and are then too long for a slow one. |
| Have the leader judge by the age of its oldest entry | Its word would wait in the same queue. Not built. |
| **Each server lets as many claims wait as the log has lately answered** | Bounds the queue in time, with no message. Chosen: `links::Allowance`. |

A server says `busy` when its unanswered claims reach 64 plus the answers of the last 300 to 600 ms. The voter's gauge
stays, for 600 servers' 64 each, and counts unapplied *bytes* now.

| 600,000 offered a second | Decisions in each second, thousands | p99 | Elections | Voter's memory |
|---|---|---|---|---|
| Before, on disk | 99, 43, 83, 1, 0, 0 | 5,782 ms | 3 | 293 MiB |
| After, on tmpfs | 98, 113, 109, 107, 105, 115 | 448 ms | 0 | 231 MiB |

Flat out, just before the second run, the log made 105,000. The pair is weak evidence by itself: the disks differ, the
machine was busier during the first, and the stand-in servers gained the real ones' limit of 1,024 unanswered claims in
between. The period was 200 ms then, and was raised so that a slow fsync is not refused long before frames are at risk.

With whole servers, `chunkcast bench workloads/log-saturated.toml --fabric sim` gives the voters fsyncs of half a second:
no election, no violation, and 36,600 of 60,000 writes told `busy`. The log moves in steps of a few fsyncs, and the
allowance then stays small, so it averaged only 1,900 decisions a second. With disks ten times faster than that, it
kept up with all 10,000.

## Starved links between voters

This was a fault test, `log-saturated.toml`, and it failed. Commit 057a08d replaced it by one with slow disks and no drain, which passed, and
its message did not say so. That was wrong: the failure stayed in the system, and no test showed it. The original is back, unchanged, as
`workloads/log-starved.toml`, and [passes now](slow-is-not-dead.md). The rest of this section is as we wrote it then.

Give that workload `fabric.server_link_mbit = 1000` and the fault `slow_link` with `factor = 0.02`. The leader's 20 Mbit/s
should carry about 3,000 decisions a second (arithmetic). In ten such seconds almost nothing was decided, with five
elections and `no-majority` for `busy`. No promise was broken, and the backlog was gone 0.7 s after the links came back.
We guessed that heartbeats wait behind large appends, so we cut entries from 512 to 64 KiB and let appends count as signs
of life. The leader still resigned after 1.3 s. The small entries stayed and the rest was dropped. Our next suspect is
the writers' polls, which share the links and the priority of the voters' streams.

We then counted the simulator's messages by kind. With 2,000 writes a second offered, the log keeps up on those links. With 10,000,
three things grow, and all have the voters' priority. A voter's link carries 500 kB in 200 ms; the counts are the whole cluster's.

| In 200 ms | Calm | Starved |
|---|---|---|
| Offers and statuses, as writers poll for verdicts | 8,000 | 44,000, 5.0 MB |
| Roll-call questions, repeated every 15 ms | 0 | 6,800, and 22,000 once polls are off |
| Probes of servers that say `busy` | 0 | 4,900 |

Full entries also have no window, so heartbeats can wait behind them. Without the polls, `no-majority` refusals fell from 39,546 to 1,427;
with a window of four entries of 8 KiB, to none. But of 40,000 writes, about 10,000 of them before the fault, 10,890 were acknowledged as
things are, 11,885 without polls, 10,586 with the window, and 12,707 with both and slower retries. So the lost majority and the lost rate
have different causes, and none of these was kept. A cure probably needs a window that follows the link's rate, and one budget per writer
for polls, roll calls and probes together.

## One log or several (trade-off 6)

Not built. A voter's thread spends 7 to 9 µs on a decision, nearly all in applying it, and every voter applies every
decision. That bounds one log near ten times the planned load on a busy machine ([journal/runs/log.md](../runs/log.md)). Several
logs would spread that over threads, but sessions, fences and the map would need an order across them. The flat profile
has cheaper gains first: the allocator and the table of pending claims are about a third of it.
