# Runs on separate machines

By [this recipe](../../docs/internals/many-machines.md), on commits up to fcecef5.

## What we saw

Twelve servers and two client machines of 2 cores each, and a relay of 4: virtual machines on ext4, with a tunnelled network
and no multicast. A power cut dropped the unsynced page cache. Each run had 130 s of 150 chunks a second (0 bytes to 4 MB, with
retries and conflicts) and 200 reads a second. The clusters of a round ran side by side, under the same faults.

- **Round 1:** power cuts of two servers; a 6 s partition with seven servers and two voters in the minority; a one-way cut of
  two voters and a client; a 17 s partition with no voter, in which a holder lost power; a power cut of all; a destroyed voter; a power cut of all.
- **Round 2:** the same with other targets, and four servers' clocks an hour off. A fenced server returned to a full disk, and
  there was one more power cut of all, 6 s after the voter was destroyed and before it was replaced.

| Round | Fabric | Direct I/O | Calls | Violations | Acknowledged, of 19,500 | Read back, with three good copies | Over 2 s late |
|---|---|---|---|---|---|---|---|
| 1 | relay, 0.2% loss | yes | 107,574 | 0 | all | all | 4,300 |
| 1 | unicast | no | 104,728 | 0 | all | all | 3,059 |
| 1 | unicast, **claim before fsync planted** | no | 104,840 | **301** | all | **100 were lost** | 3,134 |
| 2 | relay, 0.2% loss | yes | 109,868 | 0 | all | all | 3,914 |
| 2 | unicast | no | 108,919 | 0 | all | all | 3,130 |

Frames had to be late: one client machine or the other was without a majority for 29 s of each run, and every server was off for 3 s at each
power cut. The longest stalls were 4.3 to 5.4 s. These machines say nothing about speed, real multicast, or the caches of real drives.

## Power cuts while chunks are being written ahead

Servers now write a large chunk while it arrives, so we tested the syncs again at commit 277869a, with [`workloads/power-cuts.toml`](../../workloads/power-cuts.toml): 100 s of chunks from 1 kB to 4 MB, at 100 MB/s, by unicast and with
`--no-direct-io`. All 12 virtual machines lost power at once, six times, for 2 s each. A second cluster with the planted flaw ran beside it, on the same file systems.

| | Calls | Violations | Acknowledged, of 18,000 | Copies in the audit | Over 2 s late |
|---|---|---|---|---|---|
| As it is | 47,784 | **0** | all | 54,000, none damaged | 2,130 |
| Again at commit 10fd525, with no second cluster | 47,631 | **0** | all | 54,000, none damaged | 1,644 |
| **Claim before fsync planted** | 34,353 | **18,346** | | 11,962 damaged | |

On these file systems any sync also saves all new names, so this would not catch a missing sync of a folder.

## Half an hour on small disks

One run of [`workloads/soak.toml`](../../workloads/soak.toml) at commit 1c43595, with the servers on 12 virtual machines of 2 cores each, three client
machines of 4 cores, and a conductor. The cluster had `--unicast --mtu 9000 --repair-after 10`, and each server had `disk_gb = 1.5` and `--no-direct-io`.
The writers sent 180 chunks a second of 1 kB to 4 MB (95 MB/s) in runs of 5 s, and the conductor retired the old runs.

There were 59 faults, drawn from a seed, one every 30 s or so and each lasting 2 to 16 s: 25 power cuts and 14 pauses of one or two servers, and
20 partitions of one to three servers, some of them one-way. Nine pauses, six partitions and three power cuts struck the leader.
No fault took away the majority or struck a client. An earlier run, at commit 027c22b, had the same schedule.

**The checker found 0 violations in 763,953 calls, and had to excuse nothing.** All 324,001 frames were acknowledged, none later than 0.75 s.
Their three copies came to 510 GB, which is **28 times the cluster's space** (25 to 34 times for a single server). A sample of 2% of each run was read back before
it was retired. The 1,801 chunks that remained at the end were all read back, and the audit found no damaged copy.

![Goodput, waits, memory and space over the half hour](plots/soak.svg)

| Minutes | Goodput, MB/s | Wait in ms: p50, p99, longest | A voter's memory in MiB: median, most | Another server's, median | All servers' files, GB | Largest log and table, MiB |
|---|---|---|---|---|---|---|
| 0 to 5 | 94.8 | 12, 204, 543 | 75, 96 | 54 | 6.1 | 20 |
| 5 to 10 | 94.5 | 12, 231, 614 | 100, 140 | 64 | 7.5 | 40 |
| 10 to 15 | 96.1 | 12, 232, 746 | 117, 144 | 67 | 7.8 | 60 |
| 15 to 20 | 94.1 | 13, 215, 578 | 118, 143 | 66 | 8.1 | 65 |
| 20 to 25 | 92.8 | 13, 212, 531 | 122, 144 | 65 | 8.2 | 85 |
| 25 to 30 | 94.4 | 12, 201, 532 | 108, 150 | 68 | 8.3 | 100 |

- **Goodput and p99 did not drift.** The load was offered at a fixed rate, so this shows that the cluster kept up, not how much more it could take. In the earlier run, p99 was 416 to 497 ms and the longest wait 1.43 s.
- **A voter's memory levels off near 145 MiB.** It rises while the 64 MiB of kept log fills. The voter that ran longest had 135 MiB after 11 minutes and 140 after 18. In the earlier run it was still rising, at 253 MiB.
- **Other servers' memory rose little.** The one that was never restarted took 62 MiB after 10 minutes, 65 after 20 and 70 at the end.
- **Space nearly levelled off.** Files are recycled instead of deleted, so they stay near their largest size. No server's files passed 0.82 GB. The last column passes 64 MiB because a server
  that loses its seat sets its log aside, and one that is seated again has both. It keeps only the last such log.
- **Copies were spread evenly.** In the median 10 s the three busiest servers took 35% of them, and at most 40%. An even spread is 25%, and the earlier run had 78%.

The network was tunnelled through the machines' own cores, and their processors may differ by a factor of two, so the waits say little about real hardware.

## Hints for large runs

With much data, run `read-back` with no parts on the conductor. Once that has ended, run `read-back cN.part --only-read` on each client machine: `check` counts no earlier read.

A copy that moves between `read-back` and `audit` looks missing. So if a disk is over 80% full, first wait a minute: after 30 s it begins to hand copies to emptier ones.

For more relays, repeat `--relay`, and set `relays` in each `relay.toml`. A machine may run several servers; `configure` puts them in one rack.

Everything crosses a relay, so machines that are cut off from it also lose each other. Record one partition for each.

To see that your power cuts can catch a missing fsync, build with `--features chunkcast-wire/plant`, start the servers with
`CHUNKCAST_PLANT=claim-before-fsync` and `--no-direct-io`, and cut the power of all at once. `check` must then fail.
