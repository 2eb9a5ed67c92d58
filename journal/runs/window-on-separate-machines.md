# The clocked window and the lanes, on separate machines

## The question

The window follows one-way delays, and lanes send from several ports. On one machine, all hosts share a clock and a kernel, and nothing is reordered on the way.
Do both still work between machines, at least as well as f7c1d65's rate controller, and does goodput double when the machines do?

The smallest cluster that can say has 6 servers' machines, and then 12.

## The method

Twenty virtual machines of 4 cores: 12 for servers, 4 for two writers each, and 4 for relays. The smaller size is half of each.
Their network is tunnelled, with a round trip of 2 ms and no multicast. The tunnels use the machines' own cores and set the rate, and processors may differ by a factor of two.
Each run is `scripts/machines flat-out --runs 1` on the machines' disks, with the two builds in turn. Slashes separate runs.

| Servers | Fabric | Case | f7c1d65, MB/s | bdf74079, MB/s | p99 in the median run, ms |
|---|---|---|---|---|---|
| 6 | unicast | 4 MB | 245 / 248 / 288 | 244 / 321 / 395 | 606, 286 |
| 12 | unicast | 4 MB | 721 / 634 / 651 | 803 / 556 / 780 | 636, 297 |
| 6 | relay | 4 MB | 142 / 164 / 157 | 202 / 240 / 265 | 786, 414 |
| 12 | relay | 4 MB | 297 / 299 / 215 | 354 / 440 / 305 | 846, 540 |
| 6 | unicast | 70 kB | 344 | 304 | 260, 412 |
| 6 | relay | 70 kB | 96 | 148 | 830, 566 |
| 6 | unicast | 4 MB, 0.5% lost, 1% held 10 ms | 292 | 411 | 458, 260 |
| 6 | relay | the same | 142 | 142 | 708, 678 |
| 6 | relay | ten of 4 MB a second | 42 | 39 | 502, 204 |

Every write was acknowledged and read back, with no violation.

## The answer

Yes. The window's medians are 19 to 53% higher at 4 MB, though the ranges overlap by unicast. Twice the machines gave 2.4 times the goodput by unicast, and 1.5 times through relays,
where the smaller size ran on only one half of the machines.

It showed two costs that one machine had hidden:

- **A nearly idle cluster narrows.** At a sixth of its capacity the relays sent 3.5 bytes for each that they received, against 5.6 before. Flat out it is 3.0 against 5.8, which is probably where the gain through relays comes from.
- **A writer's thread takes two to three times the CPU for each byte.** At 90 MB/s it made 7,300 sends a second, so it was pacing single packets, and a quarter of its time went on timers.

## Three sizes, and real faults

Two questions remain that one machine cannot answer. Does goodput go on growing from 6 to 12 to 24 servers' machines, once each has its own cores?
And do the lanes, the writing ahead and the shared receipts keep every promise when a kernel really drops its unsynced pages, and a network really parts, at three quarters of the peak?

The first needs 24 machines for servers, and the second 12, so that two can fail in a cluster that has copysets.

Servers' machines had 2 cores, and there was a machine of 4 cores with two writers for every three of them. The build was 961c9766. Semicolons separate two sets of machines.

| Servers | Fabric | MB/s in each run | For each server | p99 in the median second, ms |
|---|---|---|---|---|
| 6 | unicast | 426 / 437 / 393; 402 / 396 / 414 | 68 | 233 to 298 |
| 12 | unicast | 831 / 790 / 807; 806 / 744 / 778 | 66 | 240 to 317 |
| 24 | unicast | 1,585 / 1,651 / 1,602 | 67 | 260 to 276 |
| 6 | relay | 235 / 234 / 266 | 39 | 366 to 446 |

**Goodput grows with the machines.** Every write was acknowledged and read back. Each writers' machine sent about 640 MB/s into its tunnel at every size, so this shows no bound of the cluster's, and not its ceiling.

### Power cuts through the page cache

Twelve servers ran with `--no-direct-io`, and were offered 600 MB/s for 44 s. In turn, the leader and a voter lost power, four servers and two writers were cut off, three voters lost power, and then all did.
All 13,200 frames were acknowledged and read back, and each has exactly three good copies on the disks. But the run was set up badly twice over, and `check` failed:

- **It was an overload.** Through the page cache, on other file systems than in the table, the peak was under the offered rate. So 11,040 frames were late, by up to 30 s. Two writes took over 8 s each, which breaks `no-write-starves`.
- **Three disks filled.** The other 2,950 violations come with 1,475 copies that the listed records place on those three, and that the audit found on others. That is what levelling does, 30 s after a disk fills, and `read-back` does not wait for it. The recipe now says so.

### Power cuts and a partition at three quarters of the peak

The histories of two runs were lost before they were judged. This is the third, at 18e66cc1, with direct I/O and unicast. Half of the chunks had 4 MB and half 16 kB.
Flat out, the twelve servers took 817 MB/s in one run. Then they were offered 612 MB/s for 32 s, beside four readers.

| From, s | Fault | Longest wait of a frame due then, s |
|---|---|---|
| 5.3 | Two voters and another server are cut off for 4 s | 0.5 |
| 13.3 | Two servers lose power for 3 s | 0.7 |
| 20.3 | Two voters lose power for 3 s | 1.4, and 1.9 just after their return |
| 28.3 | All twelve lose power for 2 s | 5.7 |

All 9,760 frames were acknowledged, and all read back right after the last fault. The audit found 29,280 copies, which is three each, and none damaged.
669 frames were over 2 s late. All of those were due after 26 s, and still waited when every server lost power. The leader, server 3, was hit only then.

`check` found no fault in 22,569 calls but one, for every chunk: `survives` wants the reading back to follow the conductor's wait for healing, and we ran the two side by side.
So the reads were compared with the writes by a separate script. The recipe now stresses the order.
