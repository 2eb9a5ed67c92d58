# Scale

What was **measured** with real processes, what was **simulated**, and what is only **arithmetic**. Nothing here ran on a real
multicast switch, or at 40 GB/s outside the simulator. [log.md](log.md) has the placement log at a shift's size, and
[journal/decisions/scale.md](../decisions/scale.md) what broke on the way.

| Target | Result | |
|---|---|---|
| 600 servers on 100 machines or more, 10,000 decisions a second, under faults | No frame lost; longest stall 621 ms | met |
| The same with 4 MB chunks | 2 GB/s; 1 frame of 22,497 lost; longest stall 448 ms | |
| No violation in that run | None under load. The read-back found two bugs, and passed once they were fixed | see below |
| Goodput at 85% of linear, with `--transport wide` | 98% at 48 virtual machines, 94% at 192 | met |
| 160 servers keep 90% of the lesser of load and capacity, under overload and after an outage | In each stage's mean, in five runs of six. In every 2 s, in none | **missed** |
| Messages per decision grow by a fifth at most, from 60 to 600 servers | They fall from 41 to 24 | met |
| Cold start in 30 s; idle in 32 MiB each and 2 cores in all; 1,000 servers run | 3.6 s; 16 MiB and 1.4 cores; yes | met |
| `six-hundred.toml` on one machine | No frame lost in three runs ([overload.md](overload.md)) | met |

## Measured: many machines

Virtual machines of 2 cores, on a tunnelled network with no multicast, so relays copy the packets. The tunnels use the machines'
own cores, and processors may differ by a factor of two between machines. [many-machines.md](../../docs/internals/many-machines.md) has the recipe.

### Goodput flat out

`scripts/machines flat-out --transport wide`, at commit 1c43595. Of every 12 machines, 6 ran a server, 4 a relay, and 2 two writers each. Each writer had a relay of its own and four
4 MB chunks in flight, and each chunk went to all six servers of a group. Runs lasted 14 s, of which the first 4 are left out. The MTU was 9,000.

The same 192 machines ran three times as one cluster, three times as 4 clusters of 48, and three times as 16 clusters of 12. So every size had the same processors and
the same load on the network beneath. Linear is the median run at 12.

![Goodput against machines](plots/scale-goodput.svg)

| Machines | Runs | MB/s: median, worst | Of linear: median, worst | A server receives, MB/s | Its cores | A relay sends, MB/s | Its cores | A writers' machine's cores |
|---|---|---|---|---|---|---|---|---|
| 12 | 48 | 245, 212 | | 248, 249 | 1.4, 1.5 | 371, 412 | 1.2, 1.3 | 0.5, 0.5 |
| 48 | 12 | 958, 809 | 98%, 82% | 258, 363 | 1.3, 1.6 | 360, 409 | 1.0, 1.4 | 0.6, 0.7 |
| 192 | 3 | 3,693, 3,577 | 94%, 91% | 237, 373 | 1.3, 1.6 | 352, 413 | 1.0, 1.4 | 0.6, 0.8 |

The last five columns give the median machine and the busiest, in the median run. Cores include the time that the host withheld. We never saw one of these machines
use much over 1.6 of its 2 cores for long.

**The bottleneck, as far as these counters show, is the processor time that the servers' machines spend on receiving.** Chunkcast's own threads took only about 0.3 of a core there,
and most of the rest is the tunnel's.

- At **12**, all six servers receive every byte, so the slowest of them sets the pace.
- At **48**, it is the busiest servers. The bound on load counts kept copies, and not received ones, so some servers receive 1.4 times the median. The busiest relays are close behind.
- At **192**, it is the same, at 1.6 times the median. The log is no limit: a voter's thread used 0.1 of a core.

Earlier, on 48 machines with nothing else running and at commit 938ccb5, twelve runs at 12 gave a median of 272 MB/s, and three at 48 gave 1,028, or 94%. Against that
better baseline, the runs at 192 come to 84.7%. With the default transport, an older version had reached 92% at 48 and 72% at 192, because it narrowed fewer writes in the larger cluster.

Every chunk was read back. 62 of the 63 runs had no violation. In one at 48, two readers were so slow that reads were refused as `busy`, which the checker counted as 102
violations. [That has been mended](overload-on-many-machines.md#every-reader-used-the-first-relay), and nine more runs at 48 had none. Their read-backs took 4 s, where they had taken 11 to 37.
A switch copies packets for nothing and needs no tunnel, so these rates say little about a real network.

### 600 servers under faults

192 virtual machines: 96 with the 600 servers (the five founding voters had one each), 64 relays that lost 0.01% of packets, and 32 with
the 64 writers and 4 readers. Servers of one machine shared one of 30 racks, and wrote through the page cache, so that power cuts tested their syncs.
Two loads of 45 s ran on the one cluster. In each, two machines lost power for 4 s; 12 machines (62 to 70 servers, two voters, no client) were
cut off for 6 s; and the leader's machine was destroyed.

![Small chunks](plots/scale-small.svg)
![4 MB chunks](plots/scale-large.svg)

| | 8 kB, 10,000 a second | 4 MB, 500 a second |
|---|---|---|
| Acknowledged | 449,999, all | 22,497, all |
| Frames lost (over 2 s) | 0 | 1: 2.09 s, before the first fault |
| Waits: p50, p99, longest | 53, 580, 1,128 ms | 220, 853, 2,091 ms |
| Longest stall | 621 ms | 448 ms |
| The destroyed voter was replaced after (`repair_after` 10 s) | 13 s | 13 s |

The rate for 4 MB chunks was chosen beforehand, as three quarters of what the relays carry six wide. The 600 servers were healthy about a second after they started.

`check` merged 996,365 calls with the audits of the 598 disks that were left. Each of the 472,496 chunks had three good copies on three machines.
**The read-back did not pass at first:** 876 reads timed out, and after one fix 473 still did. The causes were two bugs of the reader at this size, and no
byte was wrong or lost. With both fixed, and all servers restarted on the same disks, it gave 0 violations. The loads were not run again after those fixes.

### Overload and an outage, with 160 servers

`scripts/machines overload`, at commit 3dbf0ef with the change of dcacf4f. 40 virtual machines of 2 cores ran four servers each, and five of the servers voted. Eight machines of 4 cores ran 16 writers,
and 16 of 2 cores ran relays. Each run founded a new cluster, and took as its capacity what a probe of 8 s got through it flat out. Then the writers offered chunks of 8 kB at 0.5, 1, 2, 4 and again 0.5 times that,
and then at 0.7, during which three voters were frozen for 10 s. The two fabrics ran at the same time, on different machines.

![Offered and acknowledged](plots/overload-machines.svg)

**No run collapsed, every write was acknowledged in the end, and every chunk was read back with 0 violations**: 73 million chunks in all. Each writers' machine checked its own
history. The disks were not audited, and the probe's own chunks were neither checked nor read back. The table gives goodput as a share of the lesser of load and capacity: the stage's mean, and then its worst 2 s. The aim is 90%.

| | Unicast, run 1 | Run 2 | Run 3 | Relays, run 1 | Run 2 | Run 3 |
|---|---|---|---|---|---|---|
| Capacity, chunks a second | 134,000 | 137,000 | 130,000 | 95,000 | 90,000 | 80,000 |
| 0.5, for 10 s | 100, 98 | 100, 98 | 99, 98 | 100, 98 | 100, 97 | 100, 98 |
| 1, for 10 s | 100, 95 | 100, 95 | **79, 65** | 99, 98 | 100, 98 | 98, **89** |
| 2, for 5 s | 108, 107 | 111, 106 | **80, 79** | 92, 90 | 108, 106 | 93, **89** |
| 4, for 5 s | 108, 107 | 100, 94 | **85, 82** | 98, 92 | 105, 100 | 98, 95 |
| 0.5, for 60 s | 164, 97 | 165, 100 | 160, 129 | 167, 126 | 164, 110 | 168, 106 |
| 0.7, for 5 s before the outage | 100, 99 | 99, 99 | 114, 112 | 105, 104 | 102, 100 | 103, 102 |
| 0.7, for 35 s after it | 129, **70** | 117, **56** | 91, **31** | 122, **87** | 122, **76** | 128, 92 |
| The busiest server against the mean, in any stage | 1.5 | 1.5 | 1.5 | 1.6 | 1.6 | 1.6 |
| The overload's backlog was gone, in seconds from the start | 70 | 79 | not by 95 | not quite by 95 | 91 | 92 |
| The outage's backlog was gone, in seconds from its end | 27 | 39 | 54 | 41 | 41 | 32 |
| The read-back took, in seconds | 130 | 127 | 118 | 146 | 121 | 111 |

The load ends 35 s after the outage, so four of those backlogs outlasted it. A stricter measure is goodput against the whole capacity for as long as there is a backlog, again as the mean and the worst 2 s:

| | Unicast, run 1 | Run 2 | Run 3 | Relays, run 1 | Run 2 | Run 3 |
|---|---|---|---|---|---|---|
| After the overload, while the writers together were behind | 101, 77 | 93, 71 | 80, 65 | 86, 63 | 88, 62 | 88, 71 |
| Only while every writers' machine was behind | 101, 77 | 94, 76 | 80, 65 | 96, 87 | 100, 89 | 94, 75 |
| After the outage, while the writers together were behind | 95, 49 | 82, 39 | 68, 22 | 83, 42 | 82, 38 | 93, 64 |
| Only while every writers' machine was behind | 94, 49 | 82, 39 | 68, 22 | 87, 61 | 87, 53 | 95, 64 |

The two rows differ through relays because a writer goes no faster than its own relay, and the writers with quicker relays catch up first. The first of them is the measure of an earlier version's runs,
whose worst 2 s were 80% and 72% of capacities of 68,000 and 55,000. Their writers' machines had only 2 cores. So the capacity is twice as high by unicast and 60% higher through relays, though we cannot divide that between the cores and the code, and **goodput is no steadier from second to second.**
Those runs also offered a little more in all (113.5 s of capacity, against 110), and had several sets of writers competing at once, where these have one set of 16.

- **The first 2 s after the outage miss the aim in five runs.** In the two logs that we read, the election ended 0.5 and 0.7 s after the voters woke. The rate then takes a few more tenths of a second to rise.
- **The third run by unicast misses it throughout.** The leader's machine had no processor time to spare, and its voter got through a quarter less with the same time as in the probe. We do not know whether that was its host's doing.
  In that run nothing was acknowledged for one second, 30 s after the outage.

Both are open in [the list of bugs](../bugs/bugs-found.md). [The journal](overload-on-many-machines.md) tells what was found and mended on the way. An earlier version's run found
[a loop of our own making](../decisions/overload.md#what-failed-and-wrong-guesses).

## Measured: one machine

32 cores that other work kept busy throughout; data on tmpfs; one relay.

| Servers | To the first write | Largest idle non-voter | Idle cores: non-voters + voters + relay |
|---|---|---|---|
| 600 | 3.6 s | 15.7 MiB | 0.84 + 0.21 + 0.35 |
| 1,000 | 3.8 s | 17.5 MiB | 1.37 + 0.31 + 0.44 |

`six-hundred.toml` used to collapse on one machine at 4,000 writes a second and more. It now loses no frame at its 10,000. [overload.md](overload.md) has the
figures, and [the journal](../decisions/overload.md) the story.

## Simulated

`six-hundred.toml` with no faults for 4 s, with writers and load in proportion to the servers. The report's `messages_per_decision` counts
control datagrams and stream messages as sent.

| Servers | 60 | 150 | 300 | 600 |
|---|---|---|---|---|
| Messages per decision | 40.9 | 32.8 | 26.6 | 24.2 |
| Decisions per batch | 1.0 | 1.3 | 1.7 | 2.8 |

Each node uses one stream to one voter, and keeps streams to the others in reserve. A change of the map goes out as the members and groups that changed, at most every 50 ms.
With no majority, a writer probes about 1,000 servers a second at most, and a client's reads take turns at asking the whole cluster.

`larkspur.toml`, at 40 GB/s, loses no frame, with p99 at 30 ms: see [three-failures.md](three-failures.md).

## Switch buffers

Switch buffers were also **simulated**, with 0.7 s of `larkspur.toml`. No size lost a frame in so short a run.

| Buffer of each switch | 1 MiB | 2 MiB | 4 MiB |
|---|---|---|---|
| p99 | 179 ms | 31.7 ms | 30.2 ms |
| Packets dropped by full buffers | 6,705,341 | 199,407 | 0 |
| Bytes sent per byte | 1.52 | 1.03 | 1.01 |

## Larkspur on 60 servers

[larkspur-dense.toml](../../workloads/larkspur-dense.toml) puts the same 40 GB/s on 60 servers and 16 writers, with 100 Gb/s links and 16 cores each. A rack of six loses power after 3 s,
and the leader after 6 s. It is **simulated**, with [processors fitted to the real code](../decisions/simulated-processors.md), and takes about two minutes.

```sh
chunkcast bench workloads/larkspur-dense.toml --fabric sim --set seed=1
```

| Seed, at commit 1d4ab72 | Frames lost | Median wait, ms | p99 | Longest | Transfers narrowed |
|---|---|---|---|---|---|
| 1 | 0 | 32 | 300 | 429 | 73% |
| 2 | 0 | 56 | 449 | 572 | 75% |
| 3 | 0 | 57 | 326 | 454 | 73% |

[Sizing](../../docs/operate/sizing.md) has what such a cluster needs. The bottleneck is a server's receiving thread, so three transfers in four go to three servers and have no spare.
A real writer has sent 2.3 GB/s on one machine, and a real server has received as much, which is a little under what this needs. Neither has run on a 100 Gb/s card.
