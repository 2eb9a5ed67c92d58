# The figures of 0.3.0

These are the runs of cad88d3c behind [the benchmarks page](../../docs/reference/benchmarks.md). No run broke a promise or had an incident.

**Result.** The shift holds **4,443 MB/s, against 4,037** for 3e015efd, and the ranges do not touch. Writes of 4 kB go 29% faster. In every other case the two commits' ranges overlap.

**Method.** Each section had a fresh virtual machine with 32 Zen 3 threads, 128 GiB and Linux 6.18. Its host had other tenants. 3e015efd and cad88d3c took three turns each, 3e015efd first, and each turn filled tmpfs and emptied it.
All were built [with no LTO](after-the-transport.md#method), so none is the shipped build. Slashes separate turns.

## The shift on tmpfs

```sh
chunkcast bench workloads/shift.toml --stop-at-loss --fabric multicast --dir /dev/shm --set cluster.disk_gb=5.5 --set writers.chunks_per_s=RATE --json
```

Each turn went in steps of 5% until it had a rate that held and the next one that did not. The first began at 1,308 for 3e015efd and at 1,373 for cad88d3c, and later ones a step above the last that had held.
A run that ended early has only its first seconds' figures. The last column is how long the machine's cores waited for the host's in that turn, in all.

| Turn | Commit | Chunks a second | Frames lost | MB/s | CPU s/GB | Median; p99; longest wait, ms | Host's delay, s |
|---|---|---|---|---|---|---|---|
| 1 | 3e015efd | 1,308 | 7, ended at 6.4 s | 3,817 | 7.73 | 1,227; 1,920; 2,032 | 45 |
| | | 1,245 | 4, ended at 9.2 s | 3,847 | 7.61 | 1,161; 1,835; 2,117 | |
| | | **1,186** | 0 | **4,037** | 6.89 | 115; 1,275; 1,936 | |
| | cad88d3c | 1,373 | 1, ended at 8.0 s | 4,474 | 6.94 | 827; 1,744; 2,068 | 7 |
| | | **1,308** | 0 | **4,448** | 6.41 | 105; 1,216; 1,514 | |
| 2 | 3e015efd | 1,245 | 3, ended at 11.0 s | 4,107 | 7.24 | 367; 1,368; 2,137 | 3 |
| | | **1,186** | 0 | **4,027** | 6.87 | 65; 721; 1,243 | |
| | cad88d3c | 1,373 | 13, ended at 8.2 s | 4,316 | 7.10 | 908; 1,945; 2,079 | 1 |
| | | **1,308** | 0 | **4,423** | 6.53 | 143; 1,030; 1,306 | |
| 3 | 3e015efd | **1,245** | 0 | **4,240** | 6.59 | 92; 1,062; 1,763 | 18 |
| | | 1,308 | 2, ended at 11.5 s | 4,287 | 7.01 | 749; 1,612; 2,546 | |
| | cad88d3c | 1,373 | 4, ended at 20.7 s | 4,510 | 6.59 | 794; 1,825; 2,148 | 2 |
| | | **1,308** | 0 | **4,443** | 6.51 | 154; 1,412; 1,645 | |

cad88d3c held one or two steps more in each turn. The host delayed 3e015efd more, but that also held two steps less in the quiet second turn. On [another machine](after-the-worst-cases.md#the-shift-on-tmpfs) it had once held 1,308.
The runs that held kept 28.5 to 28.9 cores busy, against 27.7, and their readers got 69 to 85 MB/s. At 1,373 the median wait is 0.8 s, so the machine is then full. [The gain](../decisions/who-bears-a-shortfall.md) is from sharing the backlog.

## The data path, the baseline, Ceph and SeaweedFS

The cases are those of `scripts/data-path`. The baseline, Ceph 16.2.15 and SeaweedFS 4.18 ran in the turns of 3e015efd, the last two [as before](final-figures.md#the-data-path-ceph-and-seaweedfs). No run lost a frame.
The cores waited 28 / 5 / 33 s for the host in the turns of 3e015efd, and 21 / 51 / 5 s in those of cad88d3c. **Most of the third round was a sixth slower, for the peers too,** which those waits do not explain.

| Case | System | MB/s | CPU s/GB | Median wait, ms | p99, ms |
|---|---|---|---|---|---|
| `tmpfs` | cad88d3c | 3,217 / 3,241 / 2,710 | 7.59 / 7.58 / 9.07 | 20.3 / 20.2 / 24.2 | 29 / 28 / 35 |
| | 3e015efd | 3,140 / 3,012 / 2,989 | 7.73 / 7.96 / 7.94 | 20.6 / 21.7 / 21.7 | 29 / 31 / 30 |
| | 87caa5b5 | 2,033 / 2,010 / 2,201 | 8.27 / 8.54 / 8.01 | 31.6 / 31.7 / 29.4 | 53 / 58 / 50 |
| | Ceph | 1,238 / 1,185 / 966 | 9.97 / 10.36 / 12.91 | mean 54.1 / 56.5 / 69.3 | |
| | SeaweedFS | 1,194 / 1,180 / 1,033 | 17.90 / 18.55 / 21.40 | 53.7 / 54.8 / 62.2 | 94 / 90 / 130 |
| `disk-burst` | cad88d3c | 1,008 / 910 / 840 | 6.97 / 7.07 / 7.74 | 62.0 / 72.5 / 78.0 | 130 / 119 / 155 |
| | 3e015efd | 1,071 / 953 / 762 | 7.27 / 7.60 / 8.49 | 59.6 / 68.8 / 85.1 | 102 / 113 / 179 |
| `size-16k` | cad88d3c | 1,646 / 1,582 / 1,301 | 15.18 / 15.40 / 18.45 | 73.8 / 76.4 / 93.6 | 103 / 114 / 129 |
| | 3e015efd | 1,625 / 1,578 / 1,160 | 15.47 / 16.03 / 20.13 | 74.2 / 77.5 / 104.4 | 112 / 107 / 169 |
| `size-64k` | cad88d3c | 2,764 / 2,672 / 2,252 | 9.24 / 9.68 / 11.46 | 44.8 / 46.5 / 54.8 | 64 / 65 / 78 |
| `size-166k` | cad88d3c | 3,194 / 3,067 / 2,674 | 8.07 / 8.46 / 9.76 | 39.1 / 40.6 / 46.5 | 54 / 57 / 67 |
| `size-690k` | cad88d3c | 3,286 / 3,246 / 3,037 | 7.85 / 7.89 / 8.71 | 37.7 / 38.6 / 40.9 | 52 / 53 / 61 |
| `size-4000k` | cad88d3c | 3,509 / 3,336 / 2,872 | 7.53 / 7.73 / 9.20 | 35.9 / 37.4 / 44.0 | 52 / 54 / 62 |
| | 3e015efd | 3,348 / 3,192 / 2,511 | 7.75 / 8.21 / 10.01 | 37.5 / 39.1 / 49.7 | 53 / 56 / 73 |
| `size-32000k` | cad88d3c | 2,400 / 2,336 / 2,464 | 7.54 / 7.63 / 7.35 | 53.0 / 54.3 / 51.1 | 66 / 66 / 66 |
| `small` | cad88d3c | 403 / 387 / 325 | 33.59 / 35.67 / 43.81 | 20.0 / 20.8 / 24.9 | 31 / 33 / 38 |
| | 3e015efd | 310 / 299 / 274 | 34.86 / 36.17 / 42.96 | 26.4 / 27.2 / 29.5 | 39 / 40 / 44 |
| `lone` | cad88d3c | | 807.93 / 745.11 / 841.14 | 2.9 / 2.7 / 3.0 | 4 / 4 / 5 |
| | 3e015efd | | 857.20 / 791.16 / 1,033.40 | 3.1 / 2.8 / 3.6 | 4 / 4 / 6 |
| `writer` | cad88d3c | 4,678 / 4,653 / 3,953 | 5.40 / 5.49 / 6.46 | 26.5 / 26.8 / 31.7 | 40 / 40 / 45 |
| | 3e015efd | 4,545 / 4,509 / 3,827 | 5.59 / 5.77 / 6.72 | 27.5 / 27.9 / 32.7 | 39 / 40 / 49 |
| `server` | cad88d3c | 5,036 / 4,779 / 4,322 | 5.03 / 5.20 / 5.89 | 24.8 / 26.0 / 28.9 | 36 / 41 / 43 |
| | 3e015efd | 4,710 / 4,582 / 4,004 | 5.15 / 5.52 / 6.24 | 26.6 / 27.4 / 31.3 | 37 / 39 / 44 |

`writer` and `server` discard their bytes, and so are not durable. `reader` gave 6,954 / 6,727 / 6,910 MB/s, and `server-reads` 7,006 / 6,614 / 7,004.

## The log and series

| | | |
|---|---|---|
| `bench-log --servers 600 --seconds 5 --dir /var/tmp`, decisions a second | cad88d3c | 153,869 / 141,709 / 127,327 |
| | 3e015efd, whose third turn had no time left | 122,880 / 129,864 |
| `series.toml`, frames acknowledged a second | cad88d3c | 863,143 / 779,589 / 933,672 |
| Its frames lost; its longest wait, ms | | 0 / **28,496** / 0; 1,725 / 2,243 / 1,336 |
| `scripts/series-sustained`, frames lost of 40 million; the longest wait, ms | cad88d3c | 0 / 0 / 0; 1,383 / 857 / 1,045 |

The host took 22 s from the cores during the run that lost frames, and 1 s or less during the other two.

## The targets

| Target | Now | |
|---|---|---|
| Flat out on tmpfs, 3.5 times Ceph at half its CPU | 2.7 times, at 0.73 | Missed |
| A write of 4 kB at half the CPU of 3e015efd | 146 µs against 148 | Missed |
| A lone write in two thirds of the time of 3e015efd | 2.9 ms against 3.1 | Missed |
| Two million frames of 1 kB a second, for ten times the buffer, through faults | No frame lost in three runs | Met |
| 20 GB/s from one writer, and 15 into one server | Not measured again. [They were 14.5 and 13.2](../decisions/every-second-of-a-gigabyte.md#in-turn-with-3e015efd), and not durable | Missed |

The shift with no faults or on a disk, hard disks, the peers on a disk, healing, the archive and the clients' interfaces were not run at this commit.
