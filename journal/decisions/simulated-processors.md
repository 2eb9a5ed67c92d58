# Giving the simulator processors

**Problem.** Real clusters collapsed after 2 s with no leader, and the simulator recovered from the same outage at once. It charged
nothing for processor time, so a backlog that multiplied the messages for each decision cost nothing, and no socket ever overflowed.
No seed could find the worst bug that we had.

**Options.**

1. Time the cores with the host's clock, and advance virtual time by that. It would see every scan and every allocation. But a seed
   would no longer replay, and the kernel's share, which is about half of the real cost, would be missing.
2. Limit each node to so many messages a second. That is simple, but misses batching: a busy thread pays for one wake-up and one
   write to a stream where an idle one pays for many. The real cost of a small write falls fivefold between 3,000 and 24,000 a second.
3. Work in turns, as the real event loop does, and price each turn by what it read and sent. We chose this.

## The fit

We profiled 36 servers, 12 writers and 2 readers on real multicast and tmpfs, at commit 262fea2, with `perf record -e cpu-clock -g`.
There were five loads: 8 kB at 3,000 and at 12,000 a second, 4 MB at 100, and reads of 8 kB at 4,000 and of 4 MB at 100. The machine
was a virtual one of 32 cores, and was busy with other work, so a quiet server is cheaper than these figures.

The simulator ran the same loads and counted each kind of work. The kernel's stacks gave first values for wake-ups, datagrams and
streams. A least-squares fit of the logarithms, held near those values, then matched the 27 totals by load and kind of thread.

| Work | Cost | Work | Cost |
|---|---|---|---|
| A wake-up | 14 µs | A read of a stream; a write | 5.5 µs; 12 µs |
| A turn of the event loop | 13 µs | A message; each of its bytes | 1.9 µs; 10 ns |
| A datagram in; out | 8 µs; 6.7 µs | A chunk's byte on a stream | 0.62 ns |
| A byte of a control datagram | 110 ns | A TLS handshake, at each end | 430 µs |
| A data packet | 0.28 µs | A batch of disk work; a job; a byte | 15 µs; 30 µs; 0.8 ns |
| A data byte in; out | 0.18 ns; 0.25 ns | A batch of calls; a call; a byte | 100 µs; 30 µs; 0.58 ns |

The handshake is from `cargo run --release -p chunkcast-net --example costs`. Of the 15 totals for protocol threads, 11 fitted within
13%, and the worst was 33% low. The workers fitted less well: the store's were up to 54% low and the voters' up to 67% high. We raised the
store's costs by hand, and split the cost of a call by hand into a part that calls share and a part that they do not.

With no profiler, two real runs at 12,000 a second cost 830 and 1,030 µs a write, and with it 1,400. The simulator says 1,180.

## Fitted again to the new data path

After the [receive path](receive-path.md) and the writer's were rewritten, we recorded each turn of every real event loop: its thread's processor time, and how much of each
kind of work it did. There were four loads (flat out at both MTUs, 8 kB at 12,000 a second, and 4 MiB at 200), on the same busy machine, with lanes and the second
receiving thread off. A non-negative least-squares fit matched seven of the eight totals within 6%, and the last was 18% low.

| Work | Fitted now | The model |
|---|---|---|
| A run of data packets in; each packet; each byte | 8.1 µs; 0.26 µs; 0.10 ns | 8 µs; 0.28 µs; **0.11 ns, which was 0.18** |
| A byte of a control datagram | 92 ns at a writer, and 71 ns and 2.8 µs a datagram at a server | 110 ns, and 8 µs a datagram |
| A full run of data packets out, less its packets | 29 µs, with the bridge and six sockets | 22 µs |
| A control datagram out | 31 to 35 µs, with the waking of its receivers on the same machine | 6.7 µs, and the receiver pays for its waking |
| A sleep | 21 µs | 27 µs, with its turn |
| Making and hashing a byte (from a profile) | 0.42 ns | **0.42 ns, which was 0.58** |
| Hashing a byte and writing it to tmpfs (from a profile) | 0.87 ns | 0.8 ns |

Only the two costs in bold were changed. We had expected the cost of a status at the writer to be several times too high, and it is not.

The model now has a writer's lanes, by the real ones' rules, so transfers overtake each other as they really do. A server that is behind with data receives in 0.7 of the
time, and pays for a second core meanwhile. That figure is reckoned from the two stages' shares of a profile, and was not measured on its own.

## It shows the collapse

These runs are of the protocol as it was before writers had a window, with 8 kB chunks.

| Cluster | Load | Goodput in MB/s, second by second | Messages a decision |
|---|---|---|---|
| `catch-up.toml`, free processors | 96 MB/s, 3 s with no majority | 96, 0, 0, 0, 384, 96, 96 | 12 |
| The same on 12 shared cores | | 96, 0, 0, 0, 29, 59, 97, 104, 161; caught up after 9.5 s | 12 |
| The same on 8 shared cores | | never above 101 again; never caught up | 12 |
| `shared-machines-outage.toml`, unicast | 128 MB/s, 2 s with no majority | 128, 0, 0, 0, 203, **16, 1, 0, 0, 0, 0, 0, 3**, 173, 84 | 106 |

The last is the failure that we saw on 32 real machines. Its capacity with no fault was 374 MB/s, so it collapsed at a third of that.
Sockets dropped 2.2 million datagrams, and the checker found 9,563 violations. With the window of writes and the new streams to the
voters, the same workload gives 128, 0, 0, 0, 296, 344, 128: it catches up in 2.9 s, at 11 messages a decision, with no violation.

**These figures overstate the collapse.** They are from the first scheduler, in which a turn could not be preempted. A paused server that woke
to full sockets then held a core for as long as it took to read them, and in this layout all five voters share one machine of two cores. We found
that out when a small version on slower processors broke promises even with every defence on. Turns now run in slices of 1 ms, and those
violations are gone. The last workload, run again with slices:

| Protocol | Goodput in MB/s from the second second on, at 128 offered | Acknowledged | Messages a decision |
|---|---|---|---|
| Before the window, 11 s of load | 128, 0, 0, 0, 174, 195, **10, 7, 21**, 244 | 64%, after a second election | 66 |
| Today's, 8 s of load | 128, 0, 0, 193, 319, 128, 128 | all; caught up in 1.3 s | 10 |

So the old protocol still collapses after it has begun to recover, but for 3 s in the time that we watched, and with no violation.

With slices and three unicasts, turning off only the window of writes no longer stops goodput. In
`lab/sim/tests/overload.rs`, after 4 s with no majority, on three seeds:

| | Caught up after | Best second, at 9.6 MB/s offered | Messages a decision |
|---|---|---|---|
| With the window | 4.2 to 4.3 s | 32 to 35 MB/s | 8.6 to 8.9 |
| Without it | never, in the 9 s that were left | 15 to 22 MB/s | 18 to 24 |

We took it that the defences on the streams prevented the collapse, and that was wrong. The test had used unicast. With multicast, every offer and poll
wakes six servers, and the window of writes alone makes the difference. The same 40 servers, offered 6.4 MB/s, in whole MB/s for each second:

| | Goodput | Messages a decision | Dropped by sockets |
|---|---|---|---|
| No window, no outage | 6, 6, 6, 6, 6, 6, 6, 6, 6, 6, 6, 6, 6, 6 | 15 | 0 |
| No window, no majority for 2 s | 6, 6, **0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0** | 127 | 101,655 |
| No window, no majority for 4 s, on each of three seeds | 6, 6, **0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0** | 86 to 110 | 178,200 to 271,031 |
| With the window, no majority for 4 s | 5, 6, 0, 0, 0, 0, 0, 14, 8, 28, 6, 6, 6, 6 | 12 | 0 |

Unicast collapses too, with 40 writers in place of 10. `without_the_window_of_writes_goodput_collapses_after_an_outage_and_stays_down` holds the simulator to this.

## A writer's thread bounds the catching up

`larkspur-outage.toml` at an eighth of its size, with each writer's load unchanged, catches up in 4.5 s with free processors or with
`slowdown = 0.5`, and in **10.8 s** with the fitted costs; at a quarter of its size, in 11.1 s. The aim is 7 s. Every write is
acknowledged, and nothing collapses. Each writer stops at about 815 MB/s, where its link would carry 1,190. By the costs above its
one protocol thread is then about saturated, and a third of its time goes to the 72 control datagrams that it receives for each chunk.

The model is probably too slow here. A real writer has reached 1,191 to 1,423 MB/s on a quiet machine, and the profile that we fitted was
from a busy one and included the kernel's bridge. We left the costs as they were fitted.

## What it does not show

- **Relays.** The worst real collapses ran through a relay, whose own threads were the bottleneck. Simulated switches cost nothing, and
  36 servers only slow down, as they did on real multicast.
- **`six-hundred.toml` on one machine** did not collapse on 16 or 32 simulated cores, where the real one did. We did not find out why.
  Thousands of threads on one kernel may well cost more for each wake-up than hundreds do, and here that cost is fixed.
- **Priorities.** A real voter asks the kernel for a higher one. Here all threads queue alike.
- **Work with no traffic.** A core that scans all its open writes pays nothing for it.

**A wrong result on the way.** The first runs did not slow down even on 8 shared cores, while reporting 17 cores' worth of work. A turn
could start a worker before its own core was counted as taken, and the count of idle cores wrapped around. A test now checks that nodes
use no more processor time than their machine has.

## Lanes

When the product gained receiving and stream lanes, the model followed. A turn that finds several MiB of data shares four fifths of that work
among up to eight lanes; the fifth is a guess. A chunk over 256 KiB is decrypted by a worker, one at a time for each stream. A store
with a queue hashes on three threads. With the costs unchanged, `campus-quarter.toml` went from 19.9 of 50 GB/s to 39.4 with the first two, and to
41.9 with the third.

## Fitting by a command

The example `fit_costs` runs nine loads on real processes and reads each thread's time from `/proc`. The simulator counts the work in the same loads,
and least squares of the logarithms give the costs. Tests keep the earlier costs: when the model changed under them, six of the first 47 failed.

The costs of 0cb77543 are from one run of each load, on four cores of a busy Zen 5, and of the code just before 671db91c and f42c31fd. On what they were not fitted to:

| Check | Real | Simulated |
|---|---|---|
| `held-out.toml`: cores of all threads | 1.97 | 1.64; 8 to 29% low by kind of thread |
| `ceiling-writer.toml`, against ed157a62 on 32 cores | 7.9 GB/s, 3.1 s/GB | 8.3, 2.9 |
| `ceiling-server.toml`, the same | 8.4 GB/s, 2.7 s/GB | 6.7, 3.0 |

So the model is too cheap for an idle cluster, and too slow for a full server. The real time of one load varied by up to 1.8 times with the machine's other work.

| What failed | |
|---|---|
| Data on tmpfs | New pages cost 0.9 to 2.2 ns a byte, by the run. A disk with direct writes, as a campus has, costs 0.25. |
| Simulating the four shared cores too | High costs overloaded the model, which then batched more, which raised the costs. |
| Fitting every cost | A stream's write took 57 µs, and with that held, its read took 45. A profile of busy voters shows 15 and 6. Those two, a control byte and a handshake now keep their profiled values, and a voter's turn has its own cost. |
| Lanes that help only within a turn | A server stopped at 5.4 GB/s. Lanes that stay, as real ones do, gave 6.6. |

## Fitting every cost

Now only the handshake keeps a measured value, since the loads make none. Applying a chunk and a lane's burst have costs of their own, and each load is predicted by a fit that left it out.

| Fit | Held-out load, simulated over real | Other loads, each left out | A stream's write, µs | A control byte, ns |
|---|---|---|---|---|
| Four cores, medians of three runs | 0.94 | 0.68 to 2.22 | 50 | 184 |
| 32 cores and five busy loads more, one run | 0.79, and 0.89 for the busy one | 0.80 to 2.34 | 42 | 354 |
| Four cores, one run, a writer's lanes apart from its event loop | 1.00 | 0.69 to 2.38 | 49 | 288 |

None of them replaced the built-in table of 0cb77543. A real writer carries 7.0 to 8.0 GB/s, and at 7.0 its loop is 66% busy. With the third fit a simulated one stops at 6.4, on a full loop; with the built-in costs it reaches 10.4.
So the one is too dear for a fast writer, and the other too cheap. The second fit could not tell the loop from the lanes.
One good held-out figure says little: chunks of 500 bytes are predicted at over twice their cost by all three.

## The built-in table

It is the command's output, unchanged: 32 quiet cores of a Zen 5, the code of 961c9766, busy loads too, the lanes apart, and medians of three runs.

| Simulated over real processor time | |
|---|---|
| The busy held-out load, which has the campus's sizes | 1.00; 0.77 to 1.42 by kind of thread |
| The light held-out load | 0.83 |
| The other loads, each left out | 0.77 to 1.55, and 2.25 for `tiny` |
| A writer's event loop at 4.4 GB/s | **1.62** |
| The servers' event loops in the busy held-out load | **0.77** |

So it is too harsh on a fast writer, and too kind to servers. Three quarters of such a writer's loop is the cost of a control byte, which is charged for a datagram's
headers too: 38 µs for a status of 150 bytes. A cost for each item inside would probably fit better, and `tiny` too. That was not tried.

## Control messages by the item

At 55e08827 we recorded every turn of the real event loops: the thread's processor time while it received, polled and sent, and the messages and items of each kind.
[The probe](../patches/turn-probe.patch) ran five loads three times (4 MB, 400 kB, 120 kB and 8 kB; one to six writers; real multicast, no disk). Each run got a non-negative least-squares fit.
All nodes shared three to six cores of a busy machine, so caches were cold, and the figures are more likely too high than too low.

| µs | Median of 15, and its quartiles | The old model | The new one |
|---|---|---|---|
| A status in, without its items | 8.9 (5.3 to 11.4) | 45.5 | 8.9 |
| Each transfer in it, with the review that follows | 2.9 (2.4 to 3.2) | about 6 | 3.1 |
| An offer in | 18.0 (14.9 to 30.0) | 56 | 18.0 |
| A release in | 10.2 (7.4 to 16.8) | 36 | 11.5 |
| A status out: making it | 5.5 (4.6 to 6.8) | 8.5 for both | 19.4 for both |
| A status out: sending it | 26.2 (23.1 to 32.9) | | |

By `perf`, 47% of that sending is the bridge and the receiver's interrupt, which run under the sender's system call only because both are on one machine. The model leaves that part out.

So the old fit had the right total and the wrong payer: it charged the receiver of a control message for what its sender spends. A writer's loop was up to four times too dear for each status,
and a server's too cheap. That agrees with the ratios of 1.62 and 0.77 above. The other costs stay as they were fitted, and so do the fixed costs of tests.

Outside tests, a writer now holds up to 2 GiB, as a real one does on a host of 64 GiB. Still not modelled: the wait for its hash before a write, and a reader's check of the bytes.

## The voters, with joined claims

[A probe](../patches/voter-probe.patch) counted a voter's work as the simulator does, beside its thread's processor time, with the second thread off. The code was that of f6d64657 but for switches,
on 32 quiet Zen 3 cores. Six loads ran once each: `bench-log` at 50,000 to 247,000 decisions a second with 30, 96 and 600 servers, 4 kB flat out, and `busy-voters.toml`.
Each gave a row for the leader and one for the followers, and least squares of the relative errors gave the costs. Those that other nodes share stayed as they were.

| | Before | Now |
|---|---|---|
| A decision | 2.36 µs | 1.24 µs |
| A byte of claims, outcomes or checks | 14 ns | 10.5 ns |
| A byte to another voter, which now stands for joining too | 0.725 ns | **1.92 ns** |
| A voter's turn, beyond any other | 15.9 µs | **38.5 µs** |
| A write to a stream | 34.7 µs | 15 µs, not fitted |
| Simulated over real, in the twelve rows | 0.98 to 1.71 | 0.87 to 1.19 |

The fit cannot tell a write from the read and the messages that come with it, and set it to nothing. So it keeps the 15 µs of the earlier profile, which is dearer than the best fit.
No load was held out. A second sitting was spoilt by the host, and gave 1.7 to 2.4 µs a decision while the cores waited 70 s for it. The rest of the table is from a Zen 5, which is faster, so the voters are now the dearest part of the model.

**The second thread.** The model made the core wait in each turn for that turn's streams, so a second thread gained a leader nothing. A real one goes from 246,000 to 333,000 decisions a second with it.
The streams' thread may now lag by 1 ms, and also decodes and encodes the messages, as the real one does. That corrects the model, and is no gain of the product.

## After the transport's redesign

`fit_costs` ran again at 0f003d09, with [switches](every-second-of-a-gigabyte.md) that were all off, and with no LTO. Each load ran twice, and the two agree within a tenth for nearly every thread.
**The machine was a Zen 3, and the last fit's a Zen 5.** No Zen 5 was to be had, so the table mixes the code's changes with a slower processor. Three loads were lowered by a quarter, to what it carries.

| ns | Before | Now | | Before | Now |
|---|---|---|---|---|---|
| A wake-up; a turn | 14,800; 13,600 | 19,600; 17,700 | A byte in; out | 0.095; 0.28 | 0.103; 0.38 |
| A run in; out | 7,430; 8,540 | **13,700**; 10,700 | Making and hashing a byte | 0.25 | **0.44** |
| A write to a stream | 34,700 | 26,100 | Hashing and writing one | 0.22 | **0.42** |
| The same at a voter | 15,000 | **9,300** | A byte of a chunk on a stream | 0.63 | 0.84 |

| Simulated over real processor time | Before | Now |
|---|---|---|
| The busy held-out load | 1.00; 0.77 to 1.42 by kind of thread | 1.00; 0.94 to 1.12 |
| The light held-out load | 0.83 | 0.94 |
| The other loads, each left out | 0.77 to 1.55, and 2.25 for `tiny` | 0.78 to 1.44, and 2.12 |
| A writer's event loop in `busy-writer` | 1.62 | 1.02, with that load in the fit |

**The voters' write** was measured in three loads: `perf` gave the time, and `/proc` the number of calls. The call took 6.9, 6.5 and 6.6 µs, and sealing and flushing 2.4, 2.9 and 2.2.
Another 12 to 14 µs are the bridge and the receiver's interrupt, which the model leaves out, as for a status. As a check, the price that makes each of those loads' voters add up is 6.4, 9.1 and 11.8 µs.
The fit and the ratios above still had 15 µs.

**The serial parts of a run are now costs of their own.** They [were timed](fast-hosts.md#the-simulator) at 0.9 and 0.8 µs on a Zen 3, and then written as shares of the Zen 5's run. With the new table those shares charged 1.6 and 1.5.
That filled the servers' loops: a quarter of the national laboratory fell from 109 to 90 GB/s, with a p99 of 413 ms. The fixed table has what the shares came to, so no seed changes.

The cases of `scripts/repro` used the default table, so each fit changed their conditions. They now name the Zen 5's, `lab/sim/costs/zen5.toml`.

**What it does to the simulated figures.** That quarter has 24 servers, is offered 100 GB/s for 0.6 s, and loses a rack. One binary ran it once with each table, and no frame was lost.

| | Zen 5 | Now |
|---|---|---|
| With multicast: p99; longest wait, ms | 56; 108 | **110; 182** |
| With none | 36; 97 | 44; 109 |
| CPU s/GB, with multicast; with none | 3.2; 4.0 | 4.5; 5.6 |

**The whole of `national-lab.toml` now loses frames.** One run carried all that was offered, with no violation, but 26 of 163,500 frames waited over its 0.5 s. Its p99 was 349 ms, and its longest wait 586.
With the Zen 5's table [it had lost none](control-traffic.md#the-whole-of-national-labtoml), at an earlier commit. In the quarter, the servers' event loops are now busy 85 to 90% of the time, and their sockets of 16 MiB drop 3,865 datagrams.
Runs and control datagrams that come in are 37% of such a loop, and sending statuses 28%. The model charges a control datagram as much as a run, so that cost rose too, though nothing timed it apart.

Facility cases 1001 to 1005 lose no frame, and congestion cases 1001 to 1005 reach 88 to 100% of their ceilings. The ceilings of `scripts/draw-cases` were left as they were.

## Before the release of 0.3.0

`fit_costs --repeats 2` ran at 15d0c09e on 32 Zen 3 cores, with no LTO. The loads were unchanged, and the costs that are measured apart were held. In its five minutes the cores waited 13 s in all for their host.

| ns | Before | Now |
|---|---|---|
| A wake-up; a turn | 19,600; 17,700 | 15,700; **23,400** |
| A run in; out | 13,700; 10,700 | **10,400**; 11,100 |
| A byte in; out | 0.103; 0.384 | 0.091; 0.413 |
| A read of a stream; a message | 7,750; 2,660 | 9,300; 3,080 |

No other cost moved by a tenth.

| Simulated over real processor time | Before | Now |
|---|---|---|
| The busy held-out load | 1.00; 0.94 to 1.12 by kind of thread | **1.27**; 0.97 to **1.77** |
| The light held-out load | 0.94 | 0.95 |
| The other loads, each left out | 0.78 to 1.44, and 2.12 for `tiny` | 0.71 to 1.34, and 2.12 |

**This fit predicts busy loads worse than the last.** The servers' event loops are charged 1.77 times their real time in the busy held-out load, and 1.99 times in `busy-writer`, but 0.96 in `busy-servers`.
So on those loads the simulated servers do work that the real ones do not. We did not trace which. The table was taken as it came, and no simulated figure was looked at before that.
