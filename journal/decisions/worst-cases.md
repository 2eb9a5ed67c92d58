# The worst drawn cases, by cause

All figures are simulated, one run each, on cases of `scripts/draw-cases`. They use the costs of `lab/sim/costs/zen5.toml` unless they say *fixed*, which is the table of the tests.
Trials are a quarter of a case, and 0.55 s at least. Such a run moves by about two points by chance. The variants were switches in a working copy.

## The problem

After [the port's budget](a-ports-budget.md), congestion seeds 1001 to 1040 got 93.7% on average, but 1010 got 66% and broke `majority-writes`, and 1022 got 70%. Beside full disks, a modest beamline's p99 was 20 times its calm one.
We printed each write's stages, each finding of the judge, and one port's state at each run. There were five causes, and none was in the law.

## 1. Full event loops at under 1 GB/s

The low cases all had shallow buffers, so we first tuned the law and the repairs again. Six variants moved the mean of nine such cases from 81.4% to between 78.3 and 81.4.
Then we made processors free, and eight of the worst cases got 92 to 100%. Their servers' loops were 90 to 100% busy. With an MTU of 1500, losses that cut runs short, and a NACK for each, a loop is full at 0.8 GB/s. Lanes stood by only from 3.5 GB/s on.

| The mean of seven cases, fixed costs | Share |
|---|---|
| A lane always stands by | 81.7% |
| And a repair to one member has no echo | **84.5%** |
| And markers are two round trips apart | 85.2% |
| And a keeper gathers gaps for four round trips while new data flows | 84.5% |
| The last three with no lane | 78.5% |
| The same, with servers', writers' or voters' work at 0.3 of its cost | 85.4%, 83.7%, 80.1% |

So the lane gains six points, and the echo two or three. The other two rules are within chance, and were [left out](../patches/fewer-markers-and-nacks.patch).

**One lane now stands by while receiving would take 30% of the loop, if under 60% of the cores are in use.** The first version judged each 4 ms alone, and Larkspur's bursts then kept lanes standing: 9.7 processor seconds a GB
against 7.7 with a mean over 40 ms (fixed costs, and runs of 0.7 and 0.5 s). With that mean, Larkspur and a quarter of the national laboratory cost what they did: 6.4 and 3.2. **The rule was not measured on real processes.**

| Case | 1022 | 1025 | 1052 | 1054 | 1071 | 1088 |
|---|---|---|---|---|---|---|
| Before | 68% | 79% | 67% | 75% | 79% | 68% |
| With every change here | 81% | 92% | 83% | 81% | 86% | 84% |

## 2. Stand-ins that filled the uplinks

In case 1010 a write had 1.8 transfers on average, and the slowest had four or five. A keeper *straggles* if its capacity is under a quarter of another's. But a port that overflows before it queues never learns a capacity, and behind
a full uplink the others keep forgetting theirs. So ports that granted 4 MB/s reported anything from 30 MB/s to no limit, and each stand-in took the uplinks from everybody.

A full port now counts as quicker only up to the sum of its shares. Over 9 s of that case, with fixed costs, keepers found slow fell from 137 to 6, and the share rose from 77% to 97%.

## 3. A crowd's first 60 ms

A port of unknown speed divides 12.5 MB/s among its writers, and grows only to three times what the fastest one uses. Forty writers each sent a prefix, were told 0.3 MB/s, and paused for 55 ms. Nothing came that could raise the share.

A starting port now grants at least what has come from all of them with no queue, and tells the writers that pause whenever its share has doubled. In case 1016, with the other changes, the first stall fell from 67 to 26 ms.

Telling them at every doubling, and not only at the start, was wrong. Greedy beamlines' shares double whenever a modest chunk ends. Messages rose by a third, and the modest p99 of `beamlines.toml` from 26 to 34 ms.

## 4. What the disk has begun

The store orders its queue by turns, but each of its threads begins a batch at once. That was eight chunks of 9 MB. So while several beamlines write to flash, whole chunks wait in the receiver, behind a delay-based window (`receiver/disk_gate.rs`).

| The modest p99 in ms, fixed costs. Each row adds to the last | 1003 | 1006 | 1008 | 1019 |
|---|---|---|---|---|
| Before | 86 | 106 | 41 | 44 |
| A window that goes by the mean time on an empty disk | 108 | 94 | | 20 |
| Each beamline is forecast its own wait | 46 | 62 | 32 | 18 |
| The least time, by size; no writing ahead while the disk is busy | 34 | 70 | | |
| A turn is where the chunk would end, not begin | 37 | 49 | 17 | 17 |
| Twice that time is tolerated, not 1.5 times | | 34 | 18 | 17 |

The mean failed because a small chunk that finds the disk empty often shares its batch with a large one, and so seems slow. The window grew to 75 MB. With a forecast of the whole queue, a writer cannot see where its own chunks wait.

**The price** is 6% of the cluster's goodput in case 1006, whose chunks are 9 MB, and under 2% in 1008 and 1019. At 1.5 times it was 9%. Hard disks have no gate. It was not run on real disks, or on servers with several.

## 5. Rests for another's fault

When three keepers failed a batch, each was rested for twice as long as the last time, up to 640 ms. A writer with bad batches thus stopped all its other writes. Their chunks go alone anyway, and show whether the servers are at fault.
So such keepers are now excused, and `nothing_is_kept_of_a_transfer_whose_list_makes_no_sense` spoils short lists again.

## Three tests that these changes moved

All three had little margin before. The tests are unchanged. The costs are the fixed ones, and the drawn cases below were run before these mends.

| Test | What happened | The mend |
|---|---|---|
| `a_greedy_newcomer…` | A steady beamline waited 615 ms of the 600 allowed. The older code gave 513, 530 and 642 on seeds 1 to 3 | A calm port remembers 4 MB of each beamline, not 8, which shortens the newcomer's head start: 312 ms. Halving the memory of a contested port changed nothing |
| `beamlines_share_slow_disks…` | One of a beamline's 24 writers had nothing settled for 4.05 s, as room in a long queue went to whoever asked first | A writer with nothing in the queue may join one that is twice as long. The longest such time fell from 3.8 to 2.9 s. Three times as long gave 3.4 |
| `tiny_buffers_on_narrow_uplinks…` | Seed 2 got 0.898 of fanout's goodput, where 0.9 is demanded. The new start had moved fanout's figure, by chance | The new start applies only to ports of unknown speed, for which it was made. **The margin is still thin:** the eight seeds give 0.905 to 0.941. The echo would add about 0.005 there |

## What failed

| Tried, on nine shallow cases at 81.4% | Result |
|---|---|
| A status for the single packet that follows a lost window | 81.4% |
| Believing a marker after half a round trip, and asking sooner | 81.4% |
| Pacing a unicast repair by its own member | 80.8% |
| Repairs in bursts of 12 kB | 79.9% |
| Twice the target depth and half the cut; the reverse | 78.3% at 1.37 bytes a byte; 80.6% at 1.12 |
| Bursts of 24, 16 and 9 kB in case 1022, from 70% | 72%, 76% and 62%. It needs a field in the report, and helps one case in fifty |

## Wrong guesses

- That the shallow buffers were the cause. With 60 MB of buffer, case 1052 rose only from 67% to 75%, and 1054 not at all.
- That prefixes outside the budget, or statuses that are not gathered, explain the worst cases. No trace showed prefixes overflowing a port. A status already holds all of a turn's news for one writer.

## On seeds that nobody had run

These are whole cases, with every change above. The older code was not run on the whole range, so **they show no gain by themselves**: another range had given about the same.

| | Result | Target |
|---|---|---|
| Congestion 3101 to 3130: mean, tenth percentile, worst | 92.7%, 83.3%, 65.6% | 95%, 88%, 75% |
| Facility 3101 to 3120: cases that lose no frame | 20 of 20 | All |
| Their p99 over the floor: median, ninetieth percentile | 2.0, 8.3 | 2, 4 |
| Neighbours 3101 to 3106: cases that lose no frame | 6 of 6 | All |
| Their p99 over the calm one, behind full disks; behind full uplinks | 1.4, 2.3, 3.3; 3.9, 4.5, 9.7 | 3 |

No case broke a promise. Six of the low congestion cases were also run on the older code, cut short. It got within three points of these figures on each. They have other causes, below.

Of the seeds that we tuned on, the whole of congestion 1010 rose from 66% with four violations to 97% with none, and neighbours 1003 fell from 20 times its calm p99 to 5.9.
A quarter of `national-lab.toml` with a dead rack loses no frame, with a p99 of 54 ms against 56. Larkspur's p99 over 0.7 s is 34 ms against 32.

## What is left

- **One host at 10 GB/s does not keep its rate beside a greedy beamline.** Neighbours 1005 with `beamline.0.chunks_per_s=1923` and eight readers carries 7.9 GB/s of it, where the older code carried 6.1 in a shorter run. Its backlog grows,
  so it would lose frames. Alone it has a p99 of 12 ms. On the older code its own event loop was full, with 17 datagrams in and 7 control packets out for each transfer. Full ports tell every change of a share, and a fast writer should be spared that.
- **Facility 1006 loses frames,** with the older code too. Its busiest writer falls behind at the first outage of 10 ms, sends 1.28 bytes a byte, and never catches up. Its loop is full as well.
- Congestion 3113, 3103 and 3124 have buffers of about 100 to 400 µs, which overflow although the mean queue is short. We guess that a few fast writers' bursts coincide. No law at a port can spread those.
- Congestion 3109 and 3112 keep few writes in flight, which spend a third of their time waiting for the log.
- The facility cases over six floors have p99s of 18 to 30 ms, over floors of 3 ms. In such cases the log's cycle alone takes 6 to 7 ms of a median of 12, and the floor allows it 2.
- Behind a full uplink, a port can give a modest beamline only its own part of that.
- Congestion 28 kept every promise in two whole runs, but by little: in the one that we traced, a writer had nothing settled for 3.9 s of the 4 allowed. Equal parts of the uplinks need 2.9 s for one of its chunks.
- After heavy loss, a port with a tiny share forgets that loss only as packets come, which takes seconds.
