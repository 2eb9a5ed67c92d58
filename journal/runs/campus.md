# The campus in the simulator, and the transport's evidence

`chunkcast bench workloads/campus.toml --fabric sim` offers 200 GB/s to 120 servers. The aim is no frame lost, 99% of that rate, at most 1.15 bytes
sent a byte, and a p99 under 60 ms without faults. **It is met.** Each figure here is one run, of seed 1 unless it says otherwise, on a busy host.

## Met

The costs and the workload are those of the next section. What changed is [a busy leader's probation](../decisions/punctual-leaders.md#a-busy-leaders-probation), and then [the number of statuses](../decisions/fewer-statuses.md).

| | Seed | With the first, at 18e66cc1: GB/s; frames lost; p99, ms | With both, at 5cf0f6d6 | Longest wait, ms | Bytes a byte |
|---|---|---|---|---|---|
| `--no-faults --set duration_s=1` | 1 | 197.4; 0; **196** | 198.8; 0; 46 | 85 | 1.01 |
| | 2 | | 200.5; 0; 40 | 85 | 1.01 |
| | 3 | | 200.0; 0; 41 | 82 | 1.01 |
| `--no-faults` | 1 | | 199.8; 0; 43 | 85 | 1.01 |
| With its faults | 1 | 198.8; 0; 363 | 199.7; 0; 299 | 452 | 1.04 |
| | 2, with two elections | 198.6; **2**; 328 | 199.5; 0; 276 | 444 | 1.03 |
| | 3 | 198.0; 0; 351 | 199.7; 0; 278 | 449 | 1.04 |

A frame is lost at 600 ms. Without faults, 92% of transfers are narrowed, since the servers' credit outgrows their sockets.

| Workload, at 5cf0f6d6 | GB/s | Frames lost | p99, ms | Six wide | At 18e66cc1: p99; six wide |
|---|---|---|---|---|---|
| `larkspur.toml` | 40.1 | 0 | 38 | 100% | 35; 61% |
| `larkspur-burst.toml`, with 1.03 NACKs a lossy transfer | 40.0 | 0 | 40 | 100% | 37; 61% |
| `larkspur-failures.toml` | 40.0 | 0 | 40 | 100% | 39; 55% |
| `larkspur-dense.toml` | 40.0 | 0 | 56 | 1% | 59; 1% |
| `campus-rebuild.toml`, with 789 MB/s rebuilt for each survivor | 40.3 | 0 | 35 | 2% | |

At deb9ecbd, `larkspur-outage.toml` clears its backlog 4.8 s after its 3 s without a majority, which make 28% of its frames late. `nack-burst.toml`, cut to 7 s, has 1.63 NACKs a lossy transfer and 491 messages a chunk, where f7c1d65 had 1.47 and 455.

## With every cost fitted

These ran the product of 961c9766, with the [costs and the load](../decisions/simulated-processors.md#the-built-in-table) of 517c98d6. Those two changes were not measured apart.

| | Seed | GB/s | Frames lost | p99, ms | Bytes a byte |
|---|---|---|---|---|---|
| `--no-faults --set duration_s=1` | 1 | 197.6 | 0 | **193** | 1.01 |
| With its faults | 1 | **197.8** | **173** | 516 | 1.04 |
| Not kept: no probation for a new leader | 1 | 197.8 | 1 | 382 | 1.04 |
| | 2, with two elections | 199.6 | 1 | 323 | 1.03 |
| | 3 | 198.6 | 11 | 346 | 1.05 |
| | 4, with two elections | 197.9 | 0 | 366 | 1.03 |

**The busiest writer's event loop was the bound.** It was full of statuses below the 7.4 GB/s that it is offered. Every lost frame is that writer's, and without faults the others' p99 is 36 ms.
The fit overstates such a loop 1.6 times, so a real one may keep up. The costs were left as fitted.

Without the probation an election takes about 130 ms, but `a_leader_keeps_the_lead_if_all_voters_are_as_starved` fails.

## Earlier

| At 0cb77543 | GB/s | Frames lost | p99, ms | Bytes a byte | The simulator took |
|---|---|---|---|---|---|
| `--no-faults --set duration_s=1` | 201.8 | 0 | 62 | 1.02 | 85 CPU s |
| With its faults | 176.1 | 2,537 of 108,997 | 728 | 1.04 | 181 CPU s and 1.3 GB |

Goodput is back 100 ms after the rack's loss. The election stops it for 336 ms of a frame's 600, and it then takes 300 ms more to pass 230 GB/s.

## The bottlenecks, in the order found

The [costs](../decisions/simulated-processors.md#fitting-by-a-command) changed on the way, so compare only within a row.

| Bottleneck | Change | Load | Before | After |
|---|---|---|---|---|
| | None: bdf74079 | campus | 124.8 GB/s, 37,161 lost, 230 CPU s | |
| Three write lanes keep under 4 GB/s, by arithmetic | They follow the cores | | not measured alone | |
| 25 transfers share 12 MB of credit | [More credit than the socket holds](#credit), b8502194 | quarter | 38.5 GB/s, 6,008 lost | 48.4, none |
| With halves alone, a dead rack idles its partners | 14 trios a group, dacf782c | campus | survivors take 0.02 to 1.43 of the mean | 0.84 to 1.11, with other costs too |
| The leader's thread is full | The model gained the real voter's second thread, and a wrong fit was mended | campus, no faults | reads wait 20 ms | 6 ms |

The result is sensitive to the costs. All three rows ran the code of b8502194:

| Costs | No faults: p99, ms | With faults |
|---|---|---|
| Set by hand: the profiled ones, and no extra for a voter's turn | 30 | 195.2 GB/s, none lost, longest wait 587 ms |
| Fitted, with 45 µs for each read of a stream | 65 | 170.1 GB/s, 2,961 lost |
| The same, `campus-quarter.toml` | | 49.7 of 50 GB/s, none lost |

Without faults, 91% of transfers narrowed then, and 31% do at 0cb77543, whose sockets drop five times as much. The cause was 671db91c, which keeps spares
for longer. With [that mended](../bugs/transport/bug-spares-overflow-fast-sockets.md), the run with faults carries 193.2 GB/s and loses 6 frames. Writers of 3 GB/s or less also spend the election held by their window of writes, while the disks stand idle.

## The election

A trace of every 20 ms (`CHUNKCAST_LOG=bottlenecks=debug`) shows where the frames go. Without faults the p99 is now 32 ms, at 1.01 bytes a byte.

- The leader is under 2 s old when it dies, so it is not yet [missed quickly](../decisions/punctual-leaders.md), and the election takes 270 ms.
- The disks fell idle within 150 ms: small writes filled each window and paused the writer. Then servers refused writes, first as their window of claims had aged, and then as the burst of claims passed for overload. 04f8fed5 mends those.
- **The load itself hands a client 256 MiB at most**, which is 36 ms of the busiest writer. So the disks still fall to half their rate, and that writer has little speed to spare for catching up. A client's default allows up to 2 GiB. The load was left alone.
- The model charged for applying a claim wherever its bytes passed. So the backlog took 40 ms at the leader, and only then 40 at the followers. bf147fae gives it a cost of its own, which the built-in table does not use yet.

| One run each, with the built-in costs | GB/s | Frames lost | Told `busy` |
|---|---|---|---|
| 93d5ffc6 | 191.8 | 14 | 1,515 |
| A stored large write makes room for a small one | 194.1 | 1 | 3,355 |
| and no pause among large writes, no ageing of answers, no overload from the burst | 193.3 | 0 | 10 |
| The same near c1aa71de, with an election that was 80 ms longer | 193.2 | 19 | 3 |
| The same, with the warm-up, both faults and the end 0.8 s later, so that the leader is missed in 110 ms | **199.5** | **0** | |
| Seed 2, whose rack takes the leader too, at 93d5ffc6 | 182.8 | 8,770 | |
| The same near c1aa71de | 191.6 | 5,886 | |

So the target holds for a leader that has led for 2 s, and not for the workload as it stands. The costs matter as much as the code:

| [Costs](../decisions/simulated-processors.md#fitting-every-cost) | GB/s | Frames lost |
|---|---|---|
| All fitted on four cores, at bf147fae; without faults the p99 is 117 ms | 191.4 | 2,141 |
| The same, with a stream's write and a voter's turn set by hand to 12 and 50 µs | 197.3 | 0 |
| Those on seed 2, near c1aa71de | 195.5 | 2,691 |
| All fitted on four cores, with a writer's lanes apart, near c1aa71de | 185.7 | 3,456 |

`campus-rebuild.toml` near c1aa71de loses no frame, at a p99 of 32 ms, and rebuilds 854 MB/s for each survivor.

## Credit

A server granted three quarters of its socket, divided among its transfers. At 25 transfers that is 480 kB each, for a round trip of about 1 ms through
both hosts. Each status then freed too little to start a sending lane, so writers stayed at 1 GB/s and kept 25 transfers open. On the quarter:

| Option | GB/s | Frames lost | Packets that sockets dropped |
|---|---|---|---|
| As it was | 35.7 | 7,362 | 0 |
| Lanes start for the sum of all large transfers; the rows below include this | 38.5 | 6,008 | 0 |
| The six oldest transfers get three quarters of the credit | 29.2 | 12,461 | 0 |
| Each gets at least a sixth | 44.5 | 77 | 831,000 |
| 8 ms of the arrival rate more, while the socket is far from full | 48.4 | 0 | 80,000 |
| The same with 16 ms | 47.9 | 0 | 272,000 |

We kept the larger of the old credit and 12 ms of the rate, which leaves slow servers as they were. The change to the lanes gained nothing beside it, and was dropped.
The losers were not committed. The price is repairs when a host stalls: stress case 12 went from 1.01 to 1.04 bytes a byte. It has not been measured on real processes.

## Through the kernel's queues

`scripts/kernel-queues` gives the share of the links' raw rate, and the longest wait in seconds. Case 01 ran at 0cb77543, and the others at b8502194.
All shared four cores with simulations. TCP's waits end with the run, and its servers store nothing.

| Case | chunkcast | Bytes a byte | Violations | Three CUBIC streams | Three BBR streams |
|---|---|---|---|---|---|
| 01-incast | 92%; 1.6 | 1.20 | 0 | **95%**; 19.9 | 90%; 14.3 |
| 04-buffer-12 | 60%; 3.1 | 1.60 | 0 | **65%**; 15.3 | **66%**; 14.4 |
| 07-no-priority | 95%; 1.1 | 1.06 | 0 | 30%; 20.0 | 29%; 20.0 |
| 08-packet-queue | 94%; 2.5 | 1.29 | 0 | 32%; 19.9 | 30%; 20.0 |
| 12-slow-writer | 98%; 1.2 | 1.07 | 0 | 33%; 3.0 | 33%; 5.9 |

Case 04 is harsher than in the model: its queues share nothing, and each holds one full packet.

## Larkspur, NACKs and stalls

All are simulated. The bursts ran with `--costs fixed` (f7c1d65 with its own), and were cut to 1.1 and 7 s.

| Workload | Figure | f7c1d65 | 0cb77543 |
|---|---|---|---|
| `larkspur.toml`, 0.7 s | Frames lost; p99 | | 0; 34 ms |
| | Six wide; messages a chunk | | 98%; 78 |
| `larkspur-burst.toml` | NACKs for each transfer that lost data | 1.25 | 1.03 |
| | Bytes repaired for each lost | 1.03 | 0.72 |
| | Six wide | 100% | **88%** |
| `nack-burst.toml` | NACKs for each transfer that lost data | 1.47 | **1.62** |
| | Bytes repaired for each lost | 0.94 | 0.80 |
| | Messages a chunk | 455 | **601** |
| `congestion/stress/12-stalling-hosts.toml`, three seeds | Of the optimum; bytes a byte | | 86%; 1.09 |

A test in `crates/wire/src/map.rs` holds 120 and 600 servers to 1,000 multicast addresses. Each has 900.

Of `flush.toml` on the relay, only the first flush ran (`--set 'fault=[]' --set duration_s=14`), on four cores. It acknowledged 264 of 628 writes,
at 0.87 bytes a byte, with a longest wait of 23.8 s and 66 violations.
**So writers starved.** bdf74079 did worse there, with 72. The nodes got only one or two of the cores, so the relay was probably the limit. It needs a run on 32.
