# One record's work for a chunk's three claims

**Problem.** Plain chunks of 100 to 200 kB stopped near 110,000 a second in the simulator, and the target is 400,000. `workloads/small-chunks.toml` showed two different bounds at 55e08827.
With 16 writers, a voter's thread spent 60% of its time on decisions and the bytes of claims. With 500 writers it spent 60% on reading and writing streams, mostly for the writers' checks.

Real figures are from 32 Zen 3 cores with no other work, on tmpfs, unless a row says otherwise. The host's speed differed by up to a third between sittings, so only figures of one sitting are compared.

## Options for the log's commands

| Option | Verdict |
|---|---|
| A claim names the writer's whole batch, and the rule keeps pending *batches* | Not built. It gains nothing where batches are small, as from many slow hosts. A retry can put a chunk into another batch, so the rule would still need an index by ID |
| One keeper sends the list, and two send its hash | Not built. If the first keeper dies, a timer must stand in for it |
| No new command: only make the rule cheaper for each claim | Built first. It halved the rule, but the leader still sent 190 bytes a chunk to each of six followers |
| The leader holds a claim back until the other two come | Not built. A server's claims must reach the log in order, so holding one back holds all its later ones |
| **The leader joins the claims that meet in an entry** | Kept. It needs no help from writers or servers, and serves batches of any size |

`Command::Joined` names each chunk once, with up to three pairs of a source and a number. It has one rule with `Claims`: the first claim is judged as always, and if it would be counted, the other two are counted with it.
Numbers no longer rise within the command, so a claim is a late duplicate if it is not above what the log had seen before its source. A test applies random batches both ways, and compares every outcome and the state.
The leader joins the encoded bytes, which takes about 0.15 µs a chunk. Tables are unchanged, and old entries have no such command.

## What each change gained

The example `fill` applies entries of 250 chunks in which no two neighbours share a run or holders. It ran on a busy machine, in a build without LTO, and varies by a fifth.

| Each on top of the one before | µs a chunk |
|---|---|
| 55e08827 | 2.8 |
| A folder's runs are judged once, doubts are not searched while there are none, pending claims are boxed, and a digest is copied in four words | 1.6 to 2.2 |
| Joined claims, and no outcome is made for another voter's server | 0.9 |
| Joined chunks stay encoded until they are applied | 0.9; no gain in `bench-log` either |

| `bench-log`, thousand a second, one run each | 4,096 in flight | 16,384 |
|---|---|---|
| The second row above, with a gap of 2 ms | 254 | 358 |
| The same with a gap of 1 ms; of 0.5 ms | 287; 291 | |
| Another sitting: large entries, not joined | 183 | 279 |
| **Joined** | 230 | 333 |
| Joined, proposing each worthwhile batch at once | 253 | |
| Joined, with a gap of 1 ms; of 0.5 ms | 251; 264 | |

So joining gains a fifth to a quarter on real processes, where `fill` promised a half. About 60% of the chunks have all three claims in one entry. The rest of a voter's time is flat, and much of it is
cache misses: an entry's bytes, the pending claims and three layers of records are all cold when their turn comes. We had guessed 0.6 µs a decision. A fit gives 1.24.

Proposing at once is quicker for a fixed number in flight, but fewer claims meet, and a write of 4 kB took 145 µs of processor time against 134. So a busy leader waits for the whole cycle.

## The gap

The gap of a busy log was 4 ms from 8,000 decisions a second on, and was most of a calm write's wait. It is now 2 ms, unless a voter has more than 40 servers.
Writes of 4 kB with 2,048 in flight went from 79,400 to 92,700 a second, at the same 132 µs each.

## The writers' checks

- **A voter that was behind got more work.** It denied the chunks that it had yet to apply, and the writer then asked a majority about each by itself. The leader handled 49,000 messages for 129,000 decisions, and fell further behind.
  We first blamed Raft's acknowledgements, and made entries larger, which changed nothing. A count of messages by kind showed the cause. Such a check now waits for one round of confirmation, and the leader handles 18,000 for 191,000.
- **Many writers each asked for every batch.** A voter now tells its writers a gap, so that all their checks together stay under 5,000 a second.
- Not built: checking the holder's signed receipt in place of asking. It names no placement, and a signature costs the writer more than the question does.

## A refusal for the log's sake

300 servers and 500 writers offered 60,000 chunks of 60 kB a second to a log that was slowed to 16,000. Simulated, for 0.5 s. About two thirds of the offered bytes were stored in each run.

| | Bytes sent for each byte offered | Messages a decision |
|---|---|---|
| 55e08827 | 19.2 | 197 |
| A writer that hears three times in a row that the log is behind sends nothing, and probes one server | 3.1 | 72 |
| **Servers say so at their old bound, and refuse only at twice that** | **0.61** | 42 |

The first step failed at the edge, where most servers refuse and a few do not. Each good report released a write, which two keepers took and ten outsiders refused. A warning that comes before the refusal wastes nothing.
The writes acknowledged within that half second fell from 7,000 to 5,500. We did not trace why; the slowed voters were full in each run.

The bound on the backlog was 2 MiB, or 100 ms at a national laboratory's rate, so every election ended in refusals. It now grows with the rate.

## Idle followers

A follower asked every 20 ms, each time with a majority's word. It now names a hold that grows by a quarter with each empty answer, up to 500 ms, and does not probe its voter meanwhile. A commit under its prefix or an order ends the hold.
Each costs the servers 18 writes a second, where it cost 308. Workers of groups keep the short hold, since they also wait for each other.

## Vacancies with many writers

When a layer of records was saved, each vacancy kept only its part after the last saved ID. So all writers but one lost theirs at once, and commits stopped for 40 to 60 ms while rows were read.
A vacancy is now split after each sequence of IDs in it. IDs in no order are left alone after 16 tries.

## A bug that this change brought

No outcome is made for another voter's server. A repeated claim of such a server was still noted as confirmed, so the receipts of that entry were matched against the wrong outcomes, and the later ones got none.
It was found within half an hour of landing, by the repro `one-old-voter`, and `voter/src/tests/receipts.rs` now covers it.

## Tried and dropped

Counting a fast leader's entries in flight up to the applied one, so that a leader that is behind makes larger entries: 434,000 a second against 448,000 without, in the simulator.

## Results in the simulator

With the voters' fitted costs, one seed each. A voter's write to a stream is not fitted, and stands at 15 µs.

| Load | Result |
|---|---|
| `small-chunks.toml` for 1.5 s: 400,000 chunks of 100 to 200 kB a second from 16 hosts | All 600,000 acknowledged. The backlog of the cold start drains at 420,000 a second, so there is little room |
| The same rate in chunks of 8 kB from 500 hosts | 192,000 a second, and 153,000 before vacancies were split and the relief model changed. Few claims meet in an entry, and commits still stop for up to 50 ms. **Missed** |
| 100 to 200 kB from 500 hosts | 40,000 a second, and 190,000 once batches followed demand (5e1847a2). The servers' loops bound it. **Missed** |
| A national laboratory for 1 s, losing a rack and then the leader | 422 GB/s, no frame lost, and 100 ms without commits. The voters are 70% busy on average, and 80% with five left |
| Its rates with smaller chunks, losing two leaders 0.5 s apart | 100 ms each. With the earlier costs and 0.3 s between them, the voters are full, and the second takes 470 ms |

## Results on real processes

32 cores, tmpfs, thin LTO, three alternating runs of 3 s. Both builds spread the claimants over eight threads. Medians, with ranges.

| | 3e015efd | Now | Target |
|---|---|---|---|
| `bench-log`, thousand a second | 205 (194 to 210) | 260 (236 to 264) | 2.5 times: **missed** |
| The same with 600 servers | 148 (142 to 148) | 151 (139 to 160) | |
| Writes of 4 kB, thousand a second | 77 (77 to 78) | 100 (93 to 100) | |
| Their processor time, µs each | 131 (129 to 131) | 136 (134 to 146) | Half: **missed** |

With 4,096 in flight, `bench-log` is bound by a cycle's wait as well as by a voter's thread. Voters are only about 28% of a small write's time, so the log cannot halve it.
55e08827 was 8% dearer than 3e015efd. Searching the doubts on every claim was probably a part of that, and 3% is still unexplained.

## Not done

A lone write still ends with the writer's own lookup, and its claims still pass through a follower. A check that the writer sends early, and the voter answers at the commit, was drafted and never run.
