# Release 0.3.0: each target, and what is open

The product's code is that of 2fc36d84. Later commits change the simulator's costs, tests and documents. A figure marked *earlier* was not measured again on it.

## The national laboratory

```sh
chunkcast bench workloads/national-lab.toml --fabric sim --set seed=SEED --set fabric.multicast=BOOL
```

These are simulated, on seeds that nobody had run, with [costs that were fitted to this code](../decisions/simulated-processors.md). A frame is lost after 0.5 s, and a rack and the leader fail.

| Seed | Multicast | GB/s | Frames lost, of 163,500 | Median; p99; longest wait, ms | Bytes sent a byte |
|---|---|---|---|---|---|
| 9001 | yes | 396.6 | 0 | 30; 122; 212 | 1.02 |
| | no | 398.6 | 0 | 31; 117; 214 | 1.02 |
| 9002 | yes | 399.6 | 0 | 31; 114; 302 | 1.02 |
| | no | 399.3 | 0 | 32; 122; 309 | 1.02 |
| 9003 | yes | 400.6 | 0 | 30; 156; 371 | 1.03 |
| | no | 400.9 | 0 | 31; 179; 354 | 1.03 |

No real load of the fit goes beyond 3.2 GB/s a node, so the busiest writer's 20 GB/s is a sixfold extrapolation. The fit charges the busy load that it had not seen 1.27 times its real time.
On [separate machines](forwarding-on-separate-machines.md), 96 servers carried 82% of what the simulator said, and a run at an MTU of 1500 about a fifth.

On seed 9001, `campus.toml` carried 199.2 GB/s with a p99 of 76 ms. `larkspur.toml`, `larkspur-failures.toml` and `larkspur-burst.toml` carried 40.0 with a p99 of 31 to 34 ms. None lost a frame.
`larkspur-outage.toml` has no majority for 3 s, which outlasts its buffer. It caught up in 3.5 s, and 18% of its frames were late. No run broke a promise.

## Drawn cases

`scripts/draw-cases --family FAMILY --seed 9001 --count 40` ran once. Nobody had run those seeds.

| Congestion | Mean | Tenth percentile | Worst | Longest wait, s |
|---|---|---|---|---|
| With multicast | 90.4% | 79.3% | 47.1% | 2.5 |
| With `--set fabric.multicast=false` | 89.6% | 82.5% | 29.0% | 2.6 |

That is less than [on the range before](after-the-worst-cases.md#drawn-cases), and than on the ranges that accepted the last changes, which had 94 to 95%. The ranges differ by more than those changes gained:
c3218d3d, with the same costs, is within three points on each of the six worst cases here. [Full event loops](last-seeds.md#what-bounds-the-worst-drawn-cases) bound the two worst with multicast. The worst with none was not traced.

Of 40 facilities, 39 lose no frame, and one loses 0.3%. Their p99 is 1.7 floors at the median, and 8.2 at the ninetieth percentile.

## An hour's soak

`scripts/soak --upgrade-to NEXT` ran 2fc36d84 on three cores of a busy Xeon, with 12 servers and 95 MB/s. It had a fault every half minute, retired 341 GB, and upgraded the servers from 2,700 s on. It has no erasure coding.

| From, s | Servers' memory; the largest; the mount's, MiB | Servers' descriptors; the mount's | Space, GB | Waits, ms |
|---|---|---|---|---|
| 0 | 931; 115; 618 | 875; 36 | 5.5 | p50 5, p99 68, longest 372 |
| 360 | 1048; 135; 641 | 884; 36 | 5.8 | p50 4, p99 46, longest 285 |
| 720 | 1156; 163; 670 | 881; 36 | 6.1 | p50 5, p99 58, longest 219 |
| 1080 | 1197; 165; 665 | 883; 36 | 6.3 | p50 5, p99 52, longest 231 |
| 1440 | 1201; 171; 672 | 882; 36 | 6.4 | p50 5, p99 54, longest 228 |
| 1800 | 1221; 176; 664 | 883; 36 | 6.5 | p50 6, p99 61, longest 181 |
| 2160 | 1186; 165; 681 | 878; 36 | 6.5 | p50 4, p99 37, longest 167 |
| 2520 | 1150; 164; 696 | 880; 36 | 6.5 | p50 4, p99 33, longest 121 |
| 2880 | 1186; 171; 687 | 883; 36 | 6.5 | p50 5, p99 52, longest 214 |
| 3240 | 1198; 167; 697 | 878; 36 | 6.6 | p50 5, p99 52, longest 169 |

None of 648,000 frames was lost, and no promise broke. The mount gave 49,000 files, and all 4,915 that were compared equal what `get` gave. It refused 89 calls with `EIO`.
Descriptors and waits are level, and the servers' memory is from 18 minutes on. Space and the mount's memory still creep up, by 5% in the last 40 minutes. The mount's cache is 512 MiB of that.

## The targets

| Target | Figure | |
|---|---|---|
| 400 GB/s simulated, with and without multicast, on three new seeds | 99.1% or more, and no frame lost | met |
| The campus and Larkspur are no worse | No frame lost | met |
| [The shift](figures-of-0.3.0.md), beside 3e015efd | 4,443 against 4,037 MB/s | 10% more |
| Flat out, beside the baseline | 3,217 against 2,033 MB/s | 1.6 times |
| Flat out: 3.5 times Ceph, at half its CPU | 2.7 times, at 0.73 | missed |
| Congestion: 95, 88 and 75% | 90, 79 and 47% | missed |
| With no multicast, 90% of that | 99% on average, but 29% of its ceiling in the worst case | met on average |
| Facilities: 40 of 40, at 2 and 4 floors | 39, at 1.7 and 8.2 | missed |
| The log: 400,000 small chunks a second | [402,000 and 345,000](../decisions/many-slow-hosts.md#the-leaders-backlog-waits-in-lines) on two seeds, with the earlier costs | missed |
| `bench-log` at 2.5 times; 4 kB at half the CPU | 1.5 times, *earlier*; 146 against 148 µs | missed |
| A modest beamline's p99 within three times; one host at 10 GB/s | 1.4 to 9.7 times, *earlier*; 6.8 GB/s | missed |
| At most 1.1 bytes a byte with no multicast | 1.02 on real interfaces. 1.10 to 1.13 at an MTU of 1500, and 1.14 and 1.17 in two short spans of ten | met but for those |
| 2.7 times `fanout` where the writers' links are the limit | 2.7 on separate machines; 3.0 and 2.9 on one, *earlier* | met |
| Goodput grows up to 96 separate servers | 428 MB/s at 12, and 2,570 at 96, which is 70% of plain TCP | less than in proportion |
| A hard disk: 85, 75 and 60% | 85, 80 and 50%, *earlier* | missed at 16 kB |
| 72 hard disks at ten times 6 | 10.6 times on slow disks, *earlier* | met there |
| A lossless shift on hard disks; three syncs for a lone write | One quiet run held 500 MB/s, and two of three earlier ones lost a frame; four syncs | missed |
| 20 GB/s from a writer, and 15 into a server | 14.5 and 13.2, *earlier* and not durable | missed |
| Two million frames of 1 kB a second, through faults | No frame lost in three runs | met |
| An upgrade under load loses no frame | None on one machine. On separate machines none, but for 126 from one starved writer in the first run | met but for that |
| An hour's soak stays level | No frame lost; space and the mount's memory creep by 5% | nearly met |
| No wait over 1 s with a lossy leader | 1.34 s, *earlier* | missed |
| [The mount](../decisions/mount.md): small files, `find` and random frames within three times | 3 to 48 times, *earlier* | missed |
| Erasure coding, `restore`, and a tier that shares its work | Not built | missed |
| A manual of 200 kB | 259 kB, and 49 that are generated | missed |
| CI in 12 minutes, ten times in a row | 18 minutes from a fresh clone; no ten runs | missed |

## The checks

- [The last record check](last-outside-check.md) ran all 79 scenarios on new seeds. No acknowledged chunk was lost, changed or denied. Two of 100 runs failed other rules.
- `scripts/test --all` is **not green**, and never ran as one command. [Its slow jobs](every-slow-job.md) and the customer's scripts ran apart, at c3218d3d.
- [New seeds](last-seeds.md): 9,995 of 10,000 passed, 9,996 of 10,000 with `--disasters`, and all 2,000 with `--layers`.
- The saved clusters of all five earlier releases open whole, and 0.3.0 has two of its own.
- An account with no root built the packages from a fresh clone. Each of them, `cargo install --git` and `pip install` ran the main job, and each copy of the command ran the mount, as root.
- **The README's first command had been broken,** since the laboratory had gained two programs and `cargo run` could not choose. It now runs with no root, and CI checks the setting. `scripts/test` was not run without root.
- CI failed on a machine that lacked `mkfs.xfs`, which the suite now installs.

## Losses and wrong answers that are open

[The known issues](../../docs/reference/known-issues.md) have each with its remedy. One is new: after `recover --adopt` or `--reopen` while all holders of a chunk are away, a later `recover` with no table
[denies that acknowledged chunk](last-seeds.md#a-decision-takes-effect-two-recoveries-later). It was found after the code was frozen.

The other losses are:

- Voters or holders that are restored from backups, images or snapshots of memory.
- Untrue words to `recover`, `resume` or `--trust-disk`, and a run whose every copy and record was declared lost.
- An archive beneath an unlisted mount that never served, and a mirror that rclone empties with `--delete-before`.
- A killed receiver's last 100 ms, a sender that closes while its receiver is behind, and a killed Python process's buffer.

The wrong answers are:

- `put` of a file whose writer it cannot see, and a staging that races with a plain write.
- Two Stream V1 series that a detector numbers alike.
- Followers, groups and wider listings that pass over the given-up chunks of an archived run.
- A minority's retired or former bytes, an acknowledgement that names a holder just replaced, and `runs` counting a retired run within an old eviction.

Three things became worse on the way: [a writer whose clock pauses](../bugs/transport/bug-paused-clock-passes-for-a-queue.md) waits up to 1.9 s, a leader at three times its limit can be voted out,
and `tier` [waits after a voter's failure](every-slow-job.md#what-fails-on-quiet-cores), which fills a cluster that has room for only seconds.
