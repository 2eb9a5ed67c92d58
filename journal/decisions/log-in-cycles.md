# A busy log works in cycles

**Problem.** With 600 servers the log made 63,000 decisions a second, and [the first attempts](log-with-many-servers.md) had not found why. At 2,000 chunks of 4 MB a second
the voters took a seventh of the cluster's processor time. The target of 2.5 times f7c1d65's rate **is still missed: it is 1.47 times**, with seven voters against five.

All runs are on 32 Zen 3 cores, of 4 or 5 s. Each figure is one run unless several are given.

## Where a decision's time went

`bench-log --servers 600` keeps 4,096 chunks undecided, so its rate is 4,096 over the wait. A patch noted when one chunk in 1,024 passed each stage, by the last of its three claims.
The first two rows are on tmpfs and the rest on a virtual disk, which gave the second row's rate too.

| Mean ms until | sent | read by a voter | in its log | applied | heard | counted | Thousand a second | Busiest thread |
|---|---|---|---|---|---|---|---|---|
| bdf74079 | 4.7 | 3.2 | 33.8 | 13.3 | 6.2 | 2.4 | 63 | not sampled |
| Cycles, joined claims, inline IDs (fe765be4 to a5ea50ac) | 2.5 | 6.0 | 29.2 | 10.5 | 8.2 | 1.1 | 69 | 96% |
| All of this entry but the core's own thread | 2.3 | 6.4 | 18.4 | 9.6 | 7.4 | 1.0 | 90 | 97% |
| **All (47647a72)** | 2.7 | 6.4 | 11.5 | 6.5 | 7.0 | 1.1 | **112, 115, 116** | 77% |
| f7c1d65, given the new load generator | | | | | | | 77, 78, 80 | 87% |

**The bound was the busiest voter's one thread**, which we take to be the leader's. A commit crosses it three times, and each time waited for turns that applied 128 KiB and wrote to 86 servers.

**The generator was no bound, but it was in the way.** Its 600 threads took 7.5 cores, and a voter paid for waking one with every write. Now eight threads run them all (2fa69715).
That alone lifts f7c1d65 from 62,000 to 78,000, so that much of the gain is not the product's.

| Each alone | Thousand a second |
|---|---|
| The core on its own thread, and the streams on the event loop (f368214d) | 90 to 115 |
| Every other turn only passes messages on (836d5a25) | 105 to 115 |
| Turns of 32 KiB, measured on the second row (836d5a25) | 69 to 77 |
| Outcomes wait for those about to come (fe765be4) | 112 to 115, and the event loops take 3.6 cores, not 4.4 |
| A gap of 2 ms or 1 ms, not 4 (not kept) | 121 or 126, for 15 or 25% more processor time in the voters' two threads |
| Six threads hand out the chunks, not one (a5ea50ac) | none, but that one was 87% busy |

Pending claims side by side (4f3ce4c0), joined claims (9f8daae5) and servers found by number (47647a72) were not measured apart.

**What bounds it now.** The leader's core takes 6.3 µs a decision and its event loop 6.6, so either is full at about 155,000 a second. With 30 servers the log makes 157,000.
A sixth of the core's time is copying, and every entry is encoded anew for each follower. The rule has no symbol above 7%.

## Servers wait behind the voters

A commit crosses an event loop a dozen times, and each time stood behind a sweep over 86 servers' streams. Those now have lines of their own, served six calls at a time.
Each cell is the mean of one run of 3 s, on 32 Zen 3 cores. During the last column the host was busy. The variants were switches in a patch, which was not kept.

| Each alone | Thousand a second | |
|---|---|---|
| bf147fae | 121, 130 | 105 |
| Own lines, with 128 calls a turn | 121 | 119 |
| 16 calls; the rows below start from this | 133 | 118 |
| **6 calls (kept)** | 133 | 132 |
| A gap of 2 ms | 133 | 130 |
| Outcomes wait 1 ms, not 4 | 127 | 100 |
| Turns of 8 KiB | 125 | 101 |
| Entries wait for 48 KiB | 116 | 116 |
| The heap keeps its pages | 123 | 96 |
| The leader has no servers, without its first second | 107 | 104 |

So the lines gain a tenth at most, and **the target is still missed**. The busiest voter's two threads and its disk's take 1.9 cores.
A write of 4 kB was not made cheaper. Of its processor time the servers' loops take 24%, the voters 25%, the stores 31% and the writers 17%.

## The cost of an entry

An entry is 24 messages between voters, five fsyncs and five signatures, or about 4.4 ms of processor time beside a fast writer. So only fewer entries help much.
A voter used to nap for up to 1 ms at every hop. Now only claims wait, once, in sockets that wake nobody ([how](../../docs/internals/placement.md#a-busy-log)).

| `ceiling-writer.toml`, 1,150 chunks a second | Voters' cores | Their CPU s/GB | Chunks an entry | MB/s |
|---|---|---|---|---|
| bdf74079; the run exited 1, and its report was not kept | 2.26 | 0.50 | 2.6 | 4,499 |
| A gap of 2 ms | 1.90 | 0.42 | 3.3 | 4,577 |
| 3 ms | 1.52 | 0.33 | 4.5 | 4,649 |
| 4 ms | 1.25 | 0.27 | 5.7 | 4,681 |
| 5 ms | 1.11 | 0.24 | 6.8 | 4,552 |

A lone write of 8 kB took 2.36 ms before and 2.35 after.

That writer was not bound by its waits. `flat-out.toml` is, and by arithmetic loses 4.5% for each millisecond. So the gap grows from nothing at 1 GB/s to 4 ms at 9 (4e4cf8a0):
at this table's rate it is 1.8 ms, and at 8 GB/s 3.5 ms, where the voters should take about 0.21 s/GB. That was not measured, and the rule [was later removed](one-writes-timeline.md#the-gap).

## Small writes

| Writes of 4 kB, flat out | Voters' µs for each |
|---|---|
| f7c1d65 | 44, 42 |
| bdf74079 | 41 |
| Cycles, joined claims, inline IDs | 30 |
| All, with the core leaving at 60% of a processor | 44, 43 |

The second thread cost what the cycles had saved, so the core now leaves only at 85% (b511d4cb). **Neither this table nor the first was measured again after that.**

## What failed

- *No reply to the news of a commit* (7241ea73) was tried again. It had gained 1% before, and now two of the log's simulated scenarios failed with it, for reasons not found. It stays out.
- *We guessed that the thread which deals the chunks was the bound*, as it took 73% of a core. With its work shared out, ten milliseconds moved from its queue to the voters'.
- *A burst of moves.* With the new timing, a starved simulated cluster had a late spike of waits, to 427 ms. The leader had started 29 moves at once, and they made 110 handshakes.
  Moves now start slowly (646e6e8f).

## With the busy paths forced

Ordinary tests are too light to reach these paths. So a patch, which was not kept, forced the longest gap and a backlog at every rate. On real processes it also kept the core on its own thread,
or moved it every 100 ms. No bug was found. The machine was heavily loaded, so these runs say nothing of rates or waits.

| Tried | Outcome |
|---|---|
| Seeds 9100000 to 9100399, and 9200000 to 9200399 with followers that send `FollowWhenNew` | All pass. The simulator's own followers still send `Follow` |
| The voter's tests | All pass but the three that expect a shorter gap |
| End-to-end tests of faults, history, old disks and upgrades | All pass, among them those of a resumed snapshot |
| Those of recovery, operators, runs, batches and space | One failure, in `withhold_an_id`: `recover` named no ID. That set-up needs a write to reach a server soon after the voters' end. By hand, 14 tries within 0.5 s left a copy, which was named, and two after 1 s or more left none. So load is the likely cause, but that run's disks were not kept |
| `chaos.toml` with smaller chunks, cold lookups beside 5,000 writes a second, and `bench-log --servers 600` | No violation |
| Six followers while voters were stopped or killed 13 times | Each saw all 52,500 IDs once, in one order. SIGTERM took 0.25 s at most |

`the_backlog_of_an_outage_keeps_away_from_the_voters_machine` does not pass by luck. At 4b736d4b its workload clears in 4.2 to 5.4 s on seeds 1 to 24, within the limit of 5.5 s.
At bdf74079, seeds 1 to 12 took 4.3 to 5.0 s, but for seed 11 with 7.2 s.

## The rules in detail, as of 0.3.0

An entry costs the voters two dozen messages, an fsync each and a signature each, whatever it holds. A lone write gets an entry at once. With more load the voters change how they work:

| From | What changes |
|---|---|
| Any load | The leader *joins* an entry's plain claims, if that makes it shorter: it names each chunk once. A chunk whose three claims are in one entry is committed in one step. Each claim keeps its number and its outcome. |
| 1,000 decisions a second | The log works in cycles. After an entry, every voter leaves its servers' claims in their sockets for a gap, and then all forward together. The gap reaches 2 ms at 4,500 decisions a second, and falls to 0.5 ms from 110,000 to 200,000. It is at least 50 µs for each server and busy writer of the voter, up to 4 ms. Messages between voters never wait for it. |
| 30,000 decisions a second | An entry may take a whole cycle's claims. Its bound and that of the backlog grow with the rate of the last 20 ms, up to twelvefold, and stay so for 2 s. |
| 5,000 checks a second at one voter | The voter tells its writers how long to leave between checks, so that each names more chunks. A check that finds the voter behind waits until it has caught up, or is repeated whole if too many wait. |
| 16 KiB of entries to apply | Every other turn only passes messages on. A server's outcomes wait up to one gap, to share a message and a signature. |
| Six servers to read or write at once | The rest wait for the next turn, so that messages between voters pass them. |
| 85% of a core | The voter's core moves to a thread of its own, and the event loop keeps the sockets and TLS. It returns when both take under 80%. |
