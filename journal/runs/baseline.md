# The baseline

The tag `baseline` is commit `87caa5b59b254c5fadd2bf5615039c5d5c1292df`: the first version that does the whole
job. Later versions are measured against it. Keys, checksums and fsyncs were on.

One otherwise idle virtual machine: 32 EPYC cores, one virtual disk with ext4 that all servers share.
Slashes separate three runs.

| | `chunkcast bench workloads/first-light.toml` | `chunkcast bench workloads/flat-out.toml --fabric multicast` |
|---|---|---|
| Violations, frames lost | 0, 0 in each | 0, 0 in each |
| Goodput, MB/s | 79.8 / 79.6 / 79.8 (80 offered) | 639 / 586 / 609 (target 200) |
| Writer bytes per byte | 1.043 in each (target 1.15) | 1.010 in each (target 1.05), none narrowed |
| Disk bytes per byte | 2.93 / 2.96 / 2.93 | 3.01 in each |
| Median wait, ms | 108 / 96 / 94 | 110 / 117 / 116 |
| p99 wait, ms | 200 / 147 / 145 | 156 / 201 / 167 |
| Longest stall, ms | 180 / 142 / 154 | 184 / 139 / 172 |
| CPU seconds per GB | 28.0 / 25.8 / 25.6 | 8.7 / 9.6 / 9.2 |
| Largest server, MiB | 45 / 37 / 39 | 84 / 84 / 83 |
| Read-back, MB/s | 982 / 963 / 1,124 | 2,182 / 2,210 / 2,130 |

**By hand**, on `dev up`: a file of 4 MB was put, two of its three holders were killed with `kill -9`, `get`
returned the same bytes in 0.09 s, and another `put` took 0.14 s.

**The worse runs.** Minutes earlier, on a machine whose disk and cores were saturated by builds and other
clusters, first-light lost 328 of 400 frames and flat-out gave 107 MB/s. No promise broke. All servers of a local
cluster share one disk, so when that stalls there is no spare to turn to.

**Known at the tag.** 5 of 10,000 simulator seeds stalled one writer for 4 to 8 s.

## In turn with 18e66cc1

A virtual machine with 32 EPYC cores that did nothing else, with 104 GB of tmpfs warmed before each turn. The baseline always ran first.
Its cores waited 42, 5 and 30 s for the host's in the baseline's turns, and 66, 365 and 61 s in the others.

| `scripts/data-path --binary BUILD` | Commit | MB/s | CPU s/GB | Median wait, ms | p99, ms |
|---|---|---|---|---|---|
| `tmpfs` | 87caa5b5 | 2,226 / 2,150 / 2,155 | 7.91 / 7.99 / 8.33 | 28.8 / 29.5 / 29.4 | 49 / 53 / 51 |
| | 18e66cc1 | 3,022 / 3,044 / 3,074 | 7.90 / 7.80 / 7.66 | 21.7 / 21.1 / 21.2 | 31 / 32 / 31 |
| `disk-burst` | 87caa5b5 | 532 / 539 / 477 | 9.36 / 9.46 / 9.87 | 124 / 125 / 138 | 210 / 212 / 304 |
| | 18e66cc1 | 995 / 927 / 926 | 7.42 / 7.45 / 7.55 | 65 / 69 / 70 | 104 / 174 / 108 |
| `lone` | 87caa5b5 | | 557 / 586 / 645 | 1.8 / 1.9 / 2.1 | 3 / 3 / 3 |
| | 18e66cc1 | | 931 / 880 / 804 | 3.4 / 3.2 / 2.9 | 5 / 5 / 4 |

Flat out, that is 1.4 times the baseline on tmpfs and 1.7 on the disk. **A lone write takes 1.7 times as long.**

**The baseline cannot run `shift.toml`**, because it cannot retire a run, and a minute's writes do not fit in memory. So both builds ran a shift of 8 s,
with no `[runs]` and no `disk_gb`. Its four faults came at 1, 3, 4.5 and 6 s, and the first three lasted 1 s. So short a run can hide a backlog in the 2 s that a frame may wait.

| Commit | Chunks a second | Frames lost | MB/s | CPU s/GB | p99; longest wait, ms |
|---|---|---|---|---|---|
| 87caa5b5 | 500 | 0 | 1,662 | 11.68 | 53; 170 |
| | 550 | 0; no report | 1,841 | 12.10 | 76; 234 |
| | 600 | No report. 4,511 of 4,800 were committed at 8 s | | | |
| | 650 | No report, but some: 5,128 of 5,201 were committed at 10 s | | | |
| | 850 | No report, but over a thousand by the same count | | | |
| 18e66cc1 | 850 | 0 | 2,839 | 9.01 | 165; 587 |
| | 1,050 | 0 / 0 | 3,540 / 3,336 | 7.91 / 8.45 | 222; 744 / 1,104; 1,326 |
| | 1,100 | **1,097**, in the disturbed turn / 0 | 2,962 / 3,658 | 8.55 / 7.85 | 2,567; 2,873 / 622; 1,073 |
| | 1,150 | **4,271**, in the disturbed turn | 2,506 | 9.42 | 6,070; 6,398 |

So the baseline's limit is between 550 and 650, and 18e66cc1 holds 1.6 to 1.9 times that. The missing reports are our mistake: a run was allowed 50 s,
and the baseline needs about that long to heal and read back.

In the same turns 18e66cc1 ran the whole `shift.toml`, with `cluster.disk_gb=5.5`. It **lost one frame** at 1,150 chunks a second, held 1,050 (3,559 MB/s), and held 1,150 (3,884 MB/s).
