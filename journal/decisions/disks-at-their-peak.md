# Large chunks at and above the disks' peak

## The problem

With `shift.toml`, 4% more than the highest rate that held made goodput *fall* by up to a fifth. Some frames seemed to wait for 57 s, and once nothing was
acknowledged for 3.5 s. Below that rate, a slow disk held single writes for up to 5.8 s. We had blamed full disks, and then hedges. It was neither.

Unless it says otherwise, a figure here is from the simulator, with disks of 100 MB/s and links of 10 Gb/s. The 18 disks of `shift.toml` then take 585 MB/s, or
173 chunks a second, and the 24 of `failure-at-peak.toml` take 195 chunks a second. [journal/runs/overload.md](../runs/overload.md) has the figures from real processes.

## Frames of a run that is gone

The simulator showed the fall with no faults at all: offered 200 chunks a second, it acknowledged 416 MB/s. Yet its disks were writing flat out. A writer that
is over 2 s behind holds frames of a run that the operator has retired. It sent each one to three disks, and only then did the log say `retired`. That took as
long as storing them, so the writer was just as late for its next run, for ever. When all writers were in that state, nothing was acknowledged. The waits of 57 s
were no waits at all: the report counted a frame that had been refused as waiting until the end.

| Option | For | Against |
|---|---|---|
| Servers refuse the offer | Covers every client | A server keeps no list of retired runs, on purpose: there is no limit to them. |
| The client asks its voter before each write | Exact | A round trip through the log's quorum for each write. |
| **The client remembers the last 64 runs that it found retired** | No packet, and a retirement is for ever | The writes that are open at that moment are still wasted. |

## The backlog sat in the disks' queues

That gave 493 MB/s. The rest of the waste was the writes that were open at each retirement. A writer could open 128 large ones, so every server filled up to
its limit of 750 ms and refused more, in no particular order. Large writes now have a second window, which counts those that are not yet on three disks.

| Disk window | MB/s at 200 a second | Told `busy` |
|---|---|---|
| None | 492, 487 | 2,753, 2,909 |
| 4, plus those stored in the last 250 ms, plus an eighth of the writer's queue | 520, 506 | 388, 301 |
| The same with 150 ms | 534, 536 | 252, 138 |
| **150 ms' worth, averaged over 600 ms, plus a quarter of the queue but at most as much again** | 577 | 0 |
| The same with 100 ms | 569 | 0 |

With real processes on one disk, offered 205 a second for 20 s, the third row gave 736 MB/s, and no window gave 558. Those are single runs, and that disk's own speed
wanders between 500 and 820.

Two versions failed a new test with slow disks and chunks of 1 MB. A term for the queue with no bound moved the queue to the disks after all. And a count over only 150 ms
followed the *peaks* of a disk that finishes four chunks at a time, which doubled the window.

The term for the queue is there because a window with a fixed extra gives all writers equal rates. The busiest writer then bears the whole shortfall of a fault, and loses
frames while the others have time to spare. The term narrows that gap and does not close it.

## The report of a disk's wait came too late

The window alone made `failure-at-peak.toml` *worse*. With less work waiting, every disk that the writers overlooked ran empty. They chose keepers by an average of the waits of
chunks that had just been stored, which describes the queue of a whole wait ago. A server now reports a forecast: its queue, times its recent time for each byte. These runs
have `writers.skew=1` and 172 chunks a second, on two seeds.

| | Frames lost | Longest wait, ms |
|---|---|---|
| Before | 584, 408 | 4,530, 4,089 |
| The disk window alone | 1,085, 1,176 | 4,671, 5,624 |
| **The window and the forecast** | 0, 0 | 525, 608 |
| And a spare replaces a keeper whose disk is 1.5 times as far behind | 0, 0 | 489, 652 |
| And a hedge outside the budget when a keeper's forecast is four times the others' | 0, 0 | 617, 778 |

We had expected to need the last two, and kept neither. The rule for hedging was never at fault ([hedging.md](hedging.md#hedging-on-the-disks-own-reports)). It waits for twice
the usual time, and the usual time was long because the queues were uneven.

## Disks that no group led to

`shift.toml` still lost frames at 160 a second. While two of its 18 servers were paused, goodput was 390 MB/s where the other disks could take 520. Writers avoid a group with a
dead member, and chose among the rest by their ports alone. So a server whose groups mostly had a dead member left its disk idle. A group's cost now includes the forecasts of its
three idlest disks.

| Three seeds, 160 a second | Frames lost | p99, ms |
|---|---|---|
| By ports alone | 165, 4, 133 | 2,319, 1,697, 2,180 |
| A quarter of a full port for each doubling of the wait | 0, 0, 0 | 642, 930, 905 |
| A full port for each doubling | 0, 0, 0 | 412, 602, 626 |
| Four full ports | 0, 0, 0 | 385, 653, 595 |

The weight hardly matters. We kept a linear cost, of a full port for 100 ms, so that the few milliseconds by which idle disks differ do not disturb the choice where ports are the bottleneck.

## A shorter search

Now that an overloaded cluster goes on at its capacity, a probe that fails also measures it. `bench --search` tries that rate next, and then its neighbour at 5%. A probe also ends
its load at the first lost frame, and what it wrote is still read back and checked. The result is what it was: a rate that held for the whole workload, within 5% of one that did not.
