# Fair shares for beamlines

## The problem

A port gave each *writer* one window, and a disk served chunks as they came. In `workloads/beamlines.toml`, greedy beamlines of 2, 6 and 24 processes got 29, 88 and 351 MB/s.
A fourth, which offered a third of its share, lost 512 of 560 frames, and its p99 was 8.6 s, against 13.7 ms when calm.

## The decision

A server reads the beamline from the key that sealed each datagram, so no writer can claim another. Unlimited keys count as one, and with one beamline every weight is exactly 1.

- **Ports** (`receiver/crowd.rs`). Weights divide the one window. A beamline that has sent under half of what the greediest has weighs eight times all the others together.
- **Disks** (`receiver/backlog.rs`). Each chunk gets a turn by fair queueing, and the store's queue is ordered by it. A beamline can save up 64 MiB.
- **Reads** of other beamlines reach the disk one at a time while the server is busy. The simulator gives reads a disk of their own, so this is not measured.

We did not build a controller for each beamline: forty would each start at the link's rate.

## What each change gained

All is simulated, on one seed or two, with working copies. Figures are the modest beamline's p50 and p99 in ms. Calm, they are 13 and 14 with chunks of 1 MB, and 37 and 37 with 4 MB.

| Change | Case | Without | With |
|---|---|---|---|
| Weights | 1 MB, with readers | 5,393, 8,630 | 24, 39; the greedy ones get 135, 142 and 138 MB/s |
| Others make way at the offer, and not when its data comes | 1 MB | 23, 28 | 20, 26 |
| | 4 MB | 67, 73 | 63, 72 |
| A steeper weight, and a longer memory | 30 beamlines, and half of a share | 35, 121 | 22, 27 |

Sharing costs the cluster 3 to 5% of its goodput. The memory is counted in bytes, since its noise goes by the number of chunks. In seconds it would let a newcomer starve a steady beamline on a fast port.
In bytes it [did so on a slow one](../bugs/transport/bug-newcomer-shuts-out-steady-beamlines.md), so it is short unless beamlines compete for a full port.

## Ports whose speed is learnt

All of the above had `link_mbit` set, which is not the default. The outside check's `shares` did not, and one process got half of what four did, in five runs of five.
A writer's pace was capped by the configured link alone. So a favoured writer was granted more than the port carries, and sent a sixth of all bytes twice with no packet lost: it takes such a port for one that cannot keep up.
The pace is now capped by the measured capacity. With one beamline that changes nothing.

| Simulated, one seed, `rates_known = false` | Greedy beamlines, MB/s | Modest p99, ms | Bytes sent a byte |
|---|---|---|---|
| Six ports of 200 Mb/s, one process and four | 13.5, 21.8 → 19.8, 20.8 | 141 → 81 | 1.16 → 1.01 |
| `beamlines.toml` | 116, 144, 146 → 139, 148, 149 | 47 → 27 | 1.10 → 1.01 |
| The same with 1% loss | 107, 139, 143 → 135, 143, 146 | 67 → 46 | 1.13 → 1.04 |

With known rates, `beamlines.toml` is unchanged. With chunks of 4 MB its modest p99 fell from 109 to 76 ms. Behind full disks it rose from 197 to 228 ms, and goodput fell by 1.4%.

## On real processes

One run of `beamlines.toml` on the relay at 3b06448a, on four cores, with six servers, links of 200 Mb/s, two greedy readers, and 4 MB/s for the modest beamline. The greedy ones got 14.4, 12.8 and 14.6 MB/s.
The modest one lost no frame. Its p50 and p99 were 84 and 119 ms, against 49 and 51 when calm. That p99 is the worst of 64 frames.

At the file's full size it did far worse, in three runs of 9 s on 32 virtual cores that a busy host kept waiting. The cluster took 332 to 398 MB/s, so the ports were not the limit, and we did not find what was.
The greedy beamlines got 75 to 103, 73 to 108 and 134 to 154 MB/s. The modest one lost no frame, but its p99 was 330 to 830 ms, against 20.

## What failed

| Tried | Result |
|---|---|
| A quarter of the usual queue while beamlines compete | The p99 fell from 27 to 24 ms, for 9% of the goodput. |
| A floor under a favoured writer's pace | With 4 MB, the p99 rose from 72 to 88 ms. |
| Steep weights against the usual beamline, and not the greediest | Greedy ones were favoured by chance too, and that p99 rose to 94 ms and more. |

## What is left

Twice the calm p99 holds for chunks of 1 MB into full ports, which `lab/sim/tests/beamlines.rs` checks. In the last runs of the cases below the modest beamline lost no frame, but waited longer.

| Case | p99 over calm | Why |
|---|---|---|
| Chunks of 4 MB | 2 to 2.5 | A port sees few chunks of each beamline, so it sometimes misjudges which is modest. |
| Chunks of 30 kB | 2.5 | They cross the same standing queue of a few milliseconds. |
| 30 beamlines | 2 to 6 | The same noise. |
| Full uplinks | 3 to 4 | A port can give away only its own part of the uplink. |
| Full disks | 6 to 10 | A chunk waits for the batch under way and for its own, and may not pass a part that was written ahead. Greedy beamlines then differ by up to 2.4 times. |

The log is not shared by beamline at all.
