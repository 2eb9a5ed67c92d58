# Overload, as measured up to fcecef5

[The manual](../../docs/operate/overload.md) says how it works.

## On one machine

Unless it says otherwise, a figure is from real processes on tmpfs at commit ba79b50, on an otherwise idle virtual machine with 32 EPYC cores and no AVX-512. Chunks are 8 kB.
**No run had a violation.** A frame counts as lost if it is not acknowledged within 2 s of when it was due, even if it is stored later.
Multicast needs root, and 600 servers need `ulimit -n $(ulimit -Hn)`.

### Catching up after 3 s without a majority

`scripts/overload catch-up catch-up,multicast`: 36 servers at 12,000 chunks a second, three runs each.

| | `catch_up_s`, median | Worst | Aim | Never acknowledged | Frames lost to the outage, median and worst |
|---|---|---|---|---|---|
| Relay | 0.95 | 0.98 | 4 | 0 | 20,877 and 20,968 |
| Multicast | 0.84 | 0.95 | 4 | 0 | 20,839 and 21,167 |

One more run on multicast, at commit fefcfb5, caught up in 0.46 s. It acknowledged every write, and lost 15,670 frames to the outage.

### Many servers, and many chunks

`scripts/overload six-hundred six-hundred,cores=8 catch-up,multicast,calm,rate=80000,duration_s=10`

| | Runs | Acknowledged a second, median | Frames lost, worst | p99 in ms, median and worst | Longest wait, ms |
|---|---|---|---|---|---|
| 600 servers on the relay; a rack and the leader are killed | 3 | 9,995 | 0 | 198 and 201 | 461 |
| The same on 8 cores | 1 | 9,256 | 100,401 | 5,715 | 7,473 |
| The same on 8 cores, at commit b6a3944 | 1 | 10,046 | 706 | 1,546 | 3,729 |
| 36 servers on multicast, offered 80,000 a second | 3 | 80,019 | 0 | 75 and 83 | 126 |
| The same at commit fefcfb5 | 1 | 80,004 | 0 | 33 | 58 |

On 8 cores every refusal was `busy`. At ba79b50 the worst 2 s carried 57% of the load. At b6a3944, where batches cost less and the window shrinks behind a
standing queue, they carried 90%, which is also 90% of the run's mean. The first second is left out of both.

### Goodput against offered load

![Goodput against offered load, before and after](plots/overload.svg)

`scripts/overload catch-up,calm,seconds=6,rate=N`, on the relay, **one run each**. For "before", set `CHUNKCAST` to a build of commit fcad07b.

| Offered a second | Acknowledged a second, before | After | Frames lost, before | After |
|---|---|---|---|---|
| 10,000 | 9,995 | 10,006 | 0 | 0 |
| 20,000 | 8,296 | 20,004 | 76,948 | 0 |
| 40,000 | 7,653 | 39,974 | 214,475 | 0 |
| 80,000 | 5,010 | 80,045 | 456,823 | 0 |
| 160,000 | 4,649 | 93,976 | 944,860 | 572,435 |

### Far above capacity

`scripts/overload catch-up,multicast,calm,seconds=4,rate=N`, also with `unshared`, at commit fefcfb5, on warmed memory. Each round first measures capacity with a flat-out run (`rate=0`),
with `writers.in_flight` at 2,048 when shared and 1,024 when not. No run had an election or a `no-majority`. The aim is 90% of capacity in every 2 s; the first
second is left out. Slashes separate the three rounds. The loads of 4 and 10 times ran in the first round only.

| Transfers | Load | Acknowledged a second | Worst 2 s, MB/s | Of capacity | Median and worst |
|---|---|---|---|---|---|
| Shared | Flat out | 134,827 / 134,521 / 124,278 | 1,064 / 1,059 / 958 | | |
| | 2 times | 137,534 / 134,826 / 134,301 | 1,094 / 1,072 / 1,063 | 101 / 100 / 107% | 101 and 100% |
| | 4 times | 140,498 | 1,094 | 101% | |
| | 10 times | 131,813 | 1,036 | 96% | |
| Not shared | Flat out | 83,836 / 88,942 / 92,336 | 646 / 707 / 730 | | |
| | 2 times | 88,228 / 80,529 / 90,707 | 688 / 639 / 715 | 103 / **89.8** / 97% | 97 and **89.8%** |
| | 4 times | 88,740 | 710 | 106% | |
| | 10 times | 86,339 | 689 | 103% | |

**Nine of the ten runs meet the aim, and one misses it narrowly.** That run was level, and slower throughout, with 9% more processor time for each byte than its flat-out run.
Capacity itself differed by up to 10% between rounds. At commit b6a3944, two of six runs missed, with 85 and 89%, both at twice the capacity.

### Faults near the disk's peak

`scripts/overload failure-at-peak,multicast,disk,rate=73,writers.skew=1`, one run at commit fefcfb5. The rate is 90% of a third of the 969 MB/s that fio sustained
[on another machine of the same kind](performance.md#the-number). The aim is to lose no frame, and it is **missed**: 456 frames were lost, and 91 writes were never acknowledged.
Goodput was 237 MB/s, and 82 in the worst 2 s. The median wait was 17 ms and the longest 7.6 s. The checker found no violation.

The report's notes now give the device's throughput, discards and waits, second by second, from the kernel's counters. They count every user of the device.
In ten more runs, at aabedd6 and its parent, seven lost frames, each [while the device had fallen to under two thirds of the load](../bugs/storage/bug-failure-at-peak-on-disk.md). It does that under fio alone too.

### Large chunks above capacity

shift.toml on multicast with `--no-faults`, for 16 to 20 s, **one run each**, with the first version of the disk window ([the journal](../decisions/disks-at-their-peak.md)).
A frame that is over 2 to 4 s late finds its run retired, so no wait is much longer than that.

| Data on | Flat out while retiring, MB/s | Offered, of that | Goodput, MB/s | Longest wait, ms |
|---|---|---|---|---|
| tmpfs | 3,024 | 110% | 2,894 | 3,481 |
| Disk | 581 | 120% | 736 | 2,497 |
| Disk, with no disk window | | 120% | 558 | 4,648 |

That disk's own speed wanders by more than these runs differ. In the simulator, with disks that take 592 MB/s flat out, 114% of that gives 556 to 567. It gave 416 before.

### Not yet measured on a quiet machine

These have not been compared with commit fcad07b there: a lone write, collapse.toml, nack-burst.toml, log-overload.toml, leader-failure.toml, and
kernel-queues.toml against `fanout`.

On its own, lone-write.toml gave a median of 2.12 ms and a p99 of 2.85 on the relay, in one run at commit fefcfb5.

## On separate machines

[scale.md](scale.md#overload-and-an-outage-with-160-servers) has six runs with 160 servers on 40 virtual machines, by unicast and through relays.

## In the simulator

These ran once each at commit 7a54568, at full size and with simulated processors, as `chunkcast bench workloads/NAME.toml --fabric sim`. None broke a promise.

| Workload | Result | Aim |
|---|---|---|
| `larkspur-outage` | Every write acknowledged; `catch_up_s` 5.78, 5.81 and 5.90 on three seeds, [with more credit](../decisions/congestion-control.md#credit-bounded-a-fast-writer) | 7 at most: met |
| `larkspur`, for 10 s | No frame lost; p99 36.5 ms | met |
| `larkspur-failures` | No frame lost; p99 37.5 ms, longest 167 ms | met |
| `larkspur-burst` | No frame lost; p99 37.4 ms; 1.15 NACKs for each transfer that lost data | met |
| `log-starved`, three seeds | No `no-majority` and no election; every write acknowledged | met |

### At the disks' peak

With `--set disk.write_mb_s=100`, links of 10 Gb/s and `fabric.delay_us=50`, at commit b867378. Each figure is one `--search`, in chunks a second.

| Workload | Flat out, new and empty | `--no-faults` | With faults | With faults, at commit 23c7720 |
|---|---|---|---|---|
| shift.toml, `disk_gb=1.3` | 174 | 175 | 163 | 134 |
| failure-at-peak.toml, `writers.skew=1` | | 197 | 178 | |

At 180, which is 90% of what the disks of failure-at-peak.toml can write in three copies, it loses no frame; `lab/sim/tests/overload.rs` requires that.

## What it cost elsewhere

Commit fcad07b against 3db0d0e, with real processes on tmpfs, on one machine with no other work. A lone write of 8 kB ran three times in turn, and the rest once.

| Workload | Before | After |
|---|---|---|
| One write of 8 kB at a time, median in ms | 1.12 / 1.20 / 1.50 | 1.11 / 1.26 / 1.34 |
| One write of 4 MiB at a time, median in ms | 8.8 | 7.9 |
| `collapse.toml`: MB/s; p99 in ms; frames lost | 176; 1,261; 7 | 176; 1,238; 24 |
| `nack-burst.toml`: the same | 173; 2,598; 90 | **165; 3,525; 109** |
| `log-overload.toml`: p99 in ms; frames lost | 25; 0 | 29; 0 |
| `kernel-queues.toml` through the kernel's queues, against `fanout` | | 626 of 654 MB/s, or 96% |

On the relay, an earlier comparison on a quiet machine found a lone write of 8 kB slower: a median of 2.64 ms against 2.22, with ranges that overlap
([the runs](../decisions/slow-is-not-dead.md)). The simulator shows no difference in the protocol's path, and a lone write has since come to need 30 messages instead of 50.
