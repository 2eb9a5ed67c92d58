# Control traffic at 400 GB/s

All figures are simulated, one run each.

## The problem

`national-lab.toml` [carried 213 of 400 GB/s](../runs/where-the-time-goes.md), with 42 messages a chunk. With [the corrected costs](simulated-processors.md#control-messages-by-the-item) it carried 154, and lost 70% of its frames.
The servers' loops were full, and spent 41% of their time sending statuses.

We tuned on a slice: 24 servers, 100 GB/s, and 62 writers of which the busiest sends 20 GB/s, for 0.5 s with no fault.

## A wrong plan

The plan was to send credit and progress once for each writer and server. A status does that already, for all that a turn has brought. But with 96 servers, a writer of 1 GB/s has a transfer open at a given server for a third of the time.
There is nothing to gather, so the count for each transfer had to fall, and the count of transfers.

## What a transfer sends now

| Was | Is |
|---|---|
| An offer marks the end of the data | Only if over 0.1% of the writer's bytes are repairs. Otherwise a lost tail is found 10 ms later |
| `Writing`, unless the disk takes under three round trips | With no marker, unless it takes under 10 ms more |
| A status whenever the share moves by half | Only on a full port, or if that moves the transfer's end by a round trip |
| A release | Only if some member may hold bytes. The next offer ends the others |
| Each offer names a batch's chunks | A batch that asks for credit carries their names once, after its bytes |
| Batches of up to 4 MiB | Up to 16 MiB for a writer that would make over 640 a second, or is behind. Stored bytes count, so an election does not shrink them |

## What it gained

The servers' [lanes](fast-hosts.md) changed at the same time, so each pair is one build with these changes off and on.

| The slice | GB/s | Messages a chunk | Offers after the first, releases and `Writing`, in thousands |
|---|---|---|---|
| Three lanes, so overloaded | 65, 73 | 32, 29 | 37, 24; 28, 9; 4.7, 3.2 |
| Sixteen lanes that leave early, so overloaded | 47, 57 | 38, 29 | 33, 19; 28, 6; 1.5, 0.9 |
| Lanes that stand by | All 100; p99 66, 57 ms | 17.4, 15.1 | 48, 7; 42, 14; 3.6, 0.6 |

Each column belongs to one change, and larger batches cut first offers from 42 to 36 thousand. We did not measure each change's goodput alone. **The lanes were the larger gain:** with them the slice holds without these changes.

## Batches and admission on drawn cases

The mean share of the ceiling in 15 congestion cases, from 1004 to 1038, with the port's one budget in place. The facility figure is the geometric mean of the p99 in eight cases.

| Change, alone | Congestion | Facility, ms |
|---|---|---|
| None | 88.5% | 43.0 |
| 16 batches may be open before one waits, not 4 | 89.3% | 43.1 |
| A batch of over 1 MiB must cross a port in 3 ms | 89.3% | |
| 8 writes may wait for credit, not 4 | 89.2% | |
| **Those three** | **91.7%** | **41.9** |
| A window of 16 writes, and twice the bytes sending | 88.5% | |
| No answer to the first offer, from a spare with room; from any member | 88.5%; 88.5% | 42.1, from any, with those three |

The first applies only to batches of 120 KiB or more, so that tiny chunks cost no more than before. The gains are in writers that keep few writes in flight: 1025 rose from 70% to 80%, and 1028 from 84% to 95%.

## What failed

| Tried | Result |
|---|---|
| The 3 ms with no floor of 1 MiB | On crowded ports chunks stopped sharing. 1024 fell from 77% to 55%, and 1037 from 92% to 72%. |
| [A standing allowance](../patches/standing-allowance.patch): the last window covers the next transfer, whose offer draws no answer | It gains nothing above. It can apply only to ports with room, where statuses are no bottleneck, and a lost offer would cost the whole transfer. |
| A larger least disk window, 16 | The cold start was no quicker. |

## A writer that is behind

Two loops made waiting dearer. A server divided its socket's credit equally, so a crowd got windows of two packets, each with a status. And batches followed what a writer got through, so one that was held back stopped sharing transfers.

`small-chunks.toml` with 500 writers offers 60 GB/s. These are its first 0.3 s:

| Change | GB/s | Messages a chunk |
|---|---|---|
| None | 7.3 | 35 |
| A writer that is behind narrows, alone (after 10 ms) | 13.1 | 22 |
| Its batches follow what it is offered, alone | 7.0 | 35 |
| Both, after 25 ms | 13.5 | 22 |
| Both, and transfers take turns so that each window has 2 MB | 18.0 | 13 |
| **Both, and turns for windows of 300 kB** | **32.7** | **11** |

The second does nothing alone, as tiny shares bound the batches. The last row, with at least 32 running, gave 27.8 GB/s over 0.4 s on a later commit. **So half of that load is still not carried.**
There, a dozen servers got 3.5 times the offers of another dozen, and had full loops.

On the slice at 183 GB/s, turns of 2 MB raised 179 GB/s to 192. Dropping the rule that opens more transfers for a longer queue gave 185 alone, and nothing beside turns, so it stays. On three lanes, turns of 4 MB cut 73 GB/s to 56: too few ran.

### Names in repeated offers

`a_larger_burst_of_dozens_of_writers_clears_by_multicast_too` has 20 s, took 13 to 15 at 55e08827, and came to fail. Its starved servers spent nearly half of their loops reading control bytes, much of them the names in small batches' repeated offers.
We did not find which change had made it slower.

| Change, alone | The longest wait on seeds 1 to 4, s |
|---|---|
| None | 14.0, 12.4, **over 20**, 16.6 |
| No waiting for the log; a least window of four writes | Over 20 on seed 3, and slower on the others |
| A slow server is asked half as often; a quarter as often | 17.3, 12.9, 16.9, over 20; 16.8, 12.8, 15.7, 15.7 |
| A busy server is probed less often | 14.4, 13.9, 18.3, 14.3 |
| Every batch's names follow its bytes | 11.9, 10.0, 13.3, 10.3 |
| **Those of a batch of over five chunks do** | **11.8, 10.7, 13.1, 11.5** |

## The whole of `national-lab.toml`

| Code and costs | GB/s | Frames lost | p99, longest, ms | What bound it |
|---|---|---|---|---|
| 55e08827 | 213 | 53% | 2,516; 2,670 | The model's charge for statuses |
| The corrected costs | 154 | 70% | 2,687; 2,743 | The servers' loops |
| Lanes, quick failover and fewer messages | 370 | 2.3% | 587; 787 | Servers refused for 80 ms, 300 ms after an election, as the log's backlog passed a fixed bound |
| [Joined claims](joined-claims.md) and the port's budget too | 405 | 0 | 282; 483 | Full voters, and two elections |
| e83a4814, with early narrowing and no rule for long queues | **259** | **14%** | 698; 763 | The second election and its first commits took 550 ms, on full voters |
| 5e1847a2 before its last rebase, with the voters' costs fitted again | **407** | **0** | 122; 312 | One election, since the dead rack did not lead |

Goodput passes 400 because the backlog of the first 0.2 s is cleared within the measured time. Servers store through an election at the full rate, so a frame is lost only if no commit comes for about 0.45 s.
**The margin is the election's,** and a run in which both faults kill a leader was not made again at full size.

On the code of the last row, `campus.toml` carries 199.7 GB/s with no frame lost and a p99 of 83 ms, which was 255 to 285. The Larkspur workloads were not run again, and the costs of control messages were not fitted again.

These are of abcd0d5f, with every change above but the last section's. The job's limit is 1.5 s. Seed 5002 had not been run before.

| | GB/s | Frames lost of 163,490 | p50, p99, longest, ms | Elections | Messages a chunk | Bytes sent a byte |
|---|---|---|---|---|---|---|
| 3e015efd | 206 | 55% | 607, 2,520, over 3,500 | | 42 | |
| Seed 1 | 408 | 0 | 27, 134, 332 | 1 | 17 | 1.02 |
| Seed 5002 | 406 | 0 | 27, 166, 364 | 2 | 17 | 1.03 |
| Seed 1, no multicast | 240 | 54,880 | 276, 2,050, 2,353 | 1 | 31 | 1.04 |

With no multicast the goodput halves when the rack fails, and stays there until the backlog is gone at 2.5 s. Sockets dropped 152,000 packets, and 3.8 GB were sent again for 73 MB that the network lost. The cause was not traced.

## The roofline

| Part | Its ceiling for this mix, GB/s | At 400 GB/s |
|---|---|---|
| The servers' event loops | About 680, seen for 40 ms while a backlog cleared | 86% busy: datagrams in 33, statuses out 28, waking and turns 14, writes to streams 10, readers' handshakes 8 and offers 4 parts in 100 |
| Their disks, with a rack off | 704 | 57% |
| Racks' uplinks; servers' ports, three wide | 1,100; 1,470 | 36%; 27% |
| The busiest writer | 520, by its link | Its link 77%, and its loop 70%, half of that in statuses |
| The voters' loops | [See the log's own figures](joined-claims.md) | About 80% busy, in turns that shorten as they idle |

Six wide, the servers' loops stop at 250 GB/s, so 94% of transfers narrow. A keeper still sends 4.5 statuses for a transfer: the grant, 1.2 further windows, `Stored`, `Decided`, and answers to polls.
No window exceeds 6 MB on a socket of 16 MiB, which causes most of those further ones.

**Towards 1 TB/s and 1,000 servers.** This is arithmetic. A transfer's messages do not grow with the cluster, so 240 such servers would carry 1 TB/s at today's load on each, and 1,000 would be far from full.
The log would have to decide 272,000 chunks a second beside 2.5 to 10 times today's servers at each voter, and elect under that load. That is the first limit. The second is the choice of servers: a writer of 1 GB/s would hear from
each of 1,000 about once a second, so it would choose nearly blind, as the 500 slow writers above do. From 402 servers on, a group also has only two trios to choose from.

## Turns at a socket, among beamlines

The turns were first divided equally among the beamlines. That failed `a_modest_beamline_waits_under_twice_as_long…`, where slow ports are the limit and the socket is not.
Our first guesses were the narrowing and the larger batches of a writer that is behind. Switching either off changed little. These are seeds 1 to 4 of that test.

| | The modest beamline's p99, ms | The greediest over the least | MB/s |
|---|---|---|---|
| Turns divided among the beamlines | 29 to 31 | 1.22 to 1.25 | 234 |
| The same, with four times the favour for a modest one | 23 to 26 | 1.23 to 1.28 | 222 to 228 |
| No turns until all together exceed them | 24 to 28 | 1.11 to 1.14 | 237 to 241 |
| No turns at the socket among beamlines | 23 to 25 | 1.10 to 1.13 | 241 to 242 |
| **Each beamline runs as many as one alone** | 23 to 24 | 1.11 to 1.14 | 238 to 242 |

So hundreds of writers that are spread over dozens of beamlines still cut a busy socket's credit into small windows. That case has not been run.
