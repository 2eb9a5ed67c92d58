# Ingest has the first claim

Two things cost frames that would have fitted: [rebuilding](../bugs/placement/bug-rebuilding-starves-writers.md), and [overload with deadlines](../bugs/transport/bug-overload-with-deadlines-stores-nothing.md).
No drawn case could show either, since none gave a write a deadline or held enough chunks. All figures are from the simulator with fitted costs, one run each, unless they say otherwise.

## Background work

Writers keep 8 transfers open, plus those decided in 50 ms. So any queue in the log of 100 ms or more starves them, and healing kept one of 200 to 800 ms.

| Option | Verdict |
|---|---|
| Smaller constants | Not built. They suit one size of cluster |
| Let writers' claims pass in the intake | Not built. It reorders a server's claims, which the rule then drops |
| Each server paces itself by its own claims' delay | Kept only for walks. A server cannot tell an idle cluster from one whose writers pass it by, and the servers of a quick voter would keep a slow voter behind |
| The leader goes by its own delay | It misses followers, which read rows that the leader has fetched ahead |
| **The leader goes by the longest queue that any voter measures** | Chosen. It takes one new message, which is sent only in version 2, and only while there are tasks |

The *queue* is how much longer the quickest claim of 50 ms took than the quickest ever. The window aims at 12 ms of it beside writers, and at 200 ms without.
A log can be slow and yet far from full, so a floor goes with the writers' own rate: one task for 16 new chunks, or for 4 if it is a last copy. A fixed rate would be nothing to a fast log and most of a slow one.

| A rack is lost | Late frames, before and after | Longest wait, ms | MB/s rebuilt |
|---|---|---|---|
| 96 servers, processors ten times slower, 4,000 chunks of 1 kB a second | 3,975 → 0 | 3,108 → 504 | 8.7 → 0.27 |
| 48 servers, twenty times slower, 70% of the log's rate, seed 21 | 3,493 → 0 | 3,694 → 1,097 | 5.4 → 0.13 |
| 4 MB at 70% of the links that are left, seed 21 | 0 → 0 | 197 → 193 | 212 → 216 |
| 32 kB, likewise | 0 → 0 | 1,134 → 617 | 52 → 64 |
| Idle, 1 kB, seed 21 | | | 85 → 96 |
| Idle, 4 MB, seed 21 | | | 4,478 → 4,482 |

The first row is of a draft, which was at the same floor. Seed 21 was not tuned on.

**The cost is a rebuild that is 30 to 40 times slower beside such a log.** The writers' own queue is over 12 ms there, so healing stays at its floor, although some of the log is spare.
Comparing the rate of commits with and without healing might find that part. It was not tried.

What failed:

- The window first grew by half in each round of tasks. A queue shows 100 ms late, and rounds can be 5 ms, so in a model it overshot to 70 ms. Growth is now a quarter in that whole lag.
- It was first capped at twice the open tasks. Tasks end in bunches, so it fell to its floor at each.

Scrubbing makes no claims, and keeps [its own boost](healing-uses-what-is-spare.md). Nothing was run on separate machines, and draining and levelling, which share the window, were not timed.

## Overload

Work *needs* the time in which the open bytes of its class and its own pass at the recent rate. Each piece that ends gives a sample: the bytes that ended during its life, over that life.
One that runs out of time counts for the part that it had done. `wire/src/forecast.rs` has the rule, which a writer, a reader and a server's disks all use.

Six servers' ports of 100 Mb/s take 23.6 MB/s of writes, and give 73 of reads. Chunks are of 4 MB unless it says otherwise. The second figures are of seed 77, which was not tuned on.

| Writes | MB/s before | After |
|---|---|---|
| Twice the capacity, timeout 2 s | 2.1 | 24.0 |
| Ten times | 0 | 23.7 |
| Twice, with chunks of 1 kB beside them, 10 s | 14.8 | 23.5 |
| Ten times, four sizes, 4 s | 14.1 | 23.9 |
| Ten times from 40 writers, 2 s | 0 | 21.3 |
| Twice from 40 writers, 10 s | 8.1 | 23.4 |
| Twice the writer's own link, which takes 12.3 | 5.6 | 12.0 |
| Four times the disks, which take 50 | 5.9 | 46.4 |
| Twice the hard disks, which take 445 with no deadline, 2 s | 0.4 | 355 |

| Reads | Before | After |
|---|---|---|
| Small chunks of three hard disks that give 332 a second: 2,048 at once, 10 s | 0 | 335 |
| The same, offered 3,000 a second, 2 s | 0 | 319 |
| Twice; ten times the ports, 2 s, in MB/s | about as now | 64.5; 70.9 |

On real processes, in a debug build on a busy machine, the first and third rows stored 82% and 92% of the ports' nominal rate, against under 12%.
With three such tests on the same five cores they stored 67% and 37%, which was not traced. Readers of hard disks then got 110 of 152 a second, against 1%.

What failed, and wrong guesses:

- **Shedding what does not fit.** After an outage the forecast is far too slow, and would throw away frames that fit. So work is only passed, and is shed only when hopeless. Writes that have waited out an outage give no sample.
- **Always preferring work with ample time.** A reader that kept a queue of 70% of its timeout lost its oldest reads, although first-in, first-out serves all. Work is now passed only if the whole queue cannot end in time.
- **"Always start one."** 40 writers with one frame each stored nothing. Such a lone write now asks its ports for their crowd first. [Readers cannot](../bugs/transport/bug-crowd-of-lone-readers.md).
- **One margin for all.** Writers with many open kept the disks' queues too long for the others: Jain's index was 0.6. A margin that grows with what is open gave 0.9, and cost the hard disks' row 414 → 362 MB/s.
- Counting the oldest open piece as half done. It gained 1% beside many small chunks, and lost 5% elsewhere.
- We blamed hedges for reads that got half of the ports' rate. One writer had put all chunks on three servers.

Of 28 drawn cases of writes and reads, the worst got 85% and 88% of what fits. Both have ten times the load, 600 small chunks a second beside the frames, and 2 s.
40 writers with 2 s get 65 to 100% over ten seeds, and 88% on average.
Hard disks with a timeout of 2 s reach 80% of their rate, since their queues must stay short. Under overload with deadlines, one writer of dozens can still be kept out for 20 s while the others store.
