# The data path, against f7c1d65 and Ceph

Each series ran on a fresh virtual machine that did nothing else: 32 virtual EPYC cores (Zen 3, no AVX-512), 128 GiB and one virtual disk.
Its host had other tenants. Release builds ran in turn, three times each. Before each turn, 72 GiB of tmpfs were written and deleted, to warm the memory.
Slashes separate runs, and ratios are of medians. No run lost a frame or broke a promise, but one failed, as marked.

The cases are those of `scripts/data-path --binary BUILD CASE`, with the newer commit's script and workloads for both builds.

## f7c1d65 and 3c74d093

| Case | Commit | MB/s | CPU s/GB | Median wait, ms | p99, ms | Ratio of rates |
|---|---|---|---|---|---|---|
| `tmpfs` | f7c1d65 | 2,860 / 2,857 / 2,959 | 8.40 / 8.09 / 8.07 | 22.8 / 22.8 / 22.2 | 34 / 35 / 32 | |
| | 3c74d093 | 3,097 / 2,748 / 3,010 | 7.44 / 7.43 / 7.63 | 20.8 / 23.7 / 21.7 | 35 / 35 / 31 | 1.05, within the noise |
| `disk` | f7c1d65 | 481 / 488 / 487 | 7.11 / 7.28 / 6.98 | 62.5 / 68.5 / 68.7 | 666 / 684 / 599 | |
| | 3c74d093 | 482 / 486 / 480 | 6.69 / 6.87 / 7.12 | 68.7 / 72.7 / 78.0 | 571 / 630 / 637 | 0.99 |
| `size-16k` | f7c1d65 | 558 / 598 / 608 | 20.91 / 21.09 / 20.71 | 234.7 / 210.5 / 208.8 | 252 / 257 / 253 | |
| | 3c74d093 | 1,165 / 1,211 / 1,134 | 17.40 / 16.69 / 17.28 | 106.9 / 102.2 / 108.8 | 138 / 139 / 156 | 1.95 |
| `size-70k` | f7c1d65 | 398 / 424 / 390 | 24.73 / 23.44 / 24.00 | 321.5 / 298.6 / 329.8 | 351 / 365 / 428 | |
| | 3c74d093 | 2,449 / 2,580 / 2,379 | 10.39 / 9.82 / 10.49 | 51.3 / 48.3 / 51.3 | 71 / 66 / 74 | 6.2 |
| `size-4000k` | f7c1d65 | 2,516 / 2,599 / 2,331 | 9.82 / 9.51 / 10.09 | 50.6 / 48.7 / 54.5 | 70 / 75 / 73 | |
| | 3c74d093 | 3,460 / 3,448 / 3,353 | 7.56 / 7.53 / 7.77 | 35.8 / 36.3 / 37.3 | 54 / 53 / 55 | 1.37 |
| `size-32000k` | f7c1d65 | 1,813 / 1,824 / 1,685 | 7.63 / 7.81 / 8.08 | 68.8 / 68.7 / 72.6 | 116 / 98 / 111 | |
| | 3c74d093 | 2,123 / 2,133 / 2,101 | 6.31 / 6.28 / 6.40 | 57.9 / 57.7 / 59.5 | 94 / 91 / 95 | 1.17 |
| `lone` | f7c1d65 | | 709 / 641 / 765 | 2.6 / 2.3 / 2.8 | 4 / 3 / 4 | |
| | 3c74d093 | | 672 / 667 / 661 | 2.4 / 2.4 / 2.4 | 4 / 3 / 3 | |

**The log.** `chunkcast bench-log --servers 600 --seconds 5 --dir /var/tmp`. It has no option for the number of voters, so the last row is a build
with `LARGE_CLUSTER_SERVERS` raised to 4,000. Its runs all lie below those of f7c1d65, by 8% at the median. But each came straight after a run with seven,
so the order may be the cause.

| Commit | Voters | Decisions a second | Median wait, ms | p99, ms | A voter's MiB |
|---|---|---|---|---|---|
| f7c1d65 | 5 | 62,010 / 63,209 / 58,669 | 64 / 63 / 68 | 121 / 106 / 115 | 142 / 136 / 133 |
| 3c74d093 | 7 | 63,466 / 58,319 / 62,972 | 62 / 67 / 61 | 109 / 139 / 129 | 157 / 145 / 155 |
| 3c74d093, patched | 5 | 55,100 / 57,456 / 56,764 | 72 / 69 / 69 | 131 / 126 / 135 | 147 / 139 / 145 |

**A shift, with its faults**, at 3c74d093: `chunkcast bench workloads/shift.toml --fabric multicast --dir /dev/shm --set writers.chunks_per_s=300`.
Each run acknowledged all 17,999 frames at 1,007 MB/s, read 102 MB/s, and had one election.

| Frames lost | Violations | p99, ms | Longest wait, ms | Longest stall, ms | CPU s/GB |
|---|---|---|---|---|---|
| 0 / 0 / 0 | 0 / 0 / 0 | 22.0 / 22.2 / 22.2 | 46 / 237 / 235 | 35 / 41 / 51 | 8.92 / 8.92 / 8.89 |

## 099f4353, 348c7fc1 and Ceph

099f4353 has the data path of f7c1d65, and can discard. The `writer` and `server` cases discard their bytes, so they are **not durable**.
In the third turn of 348c7fc1 the machine's cores waited 224 s in all for the host's, against 1 to 6 s in the other turns.

| Case | Commit | MB/s | CPU s/GB | Median wait, ms | p99, ms | Ratio of rates |
|---|---|---|---|---|---|---|
| `writer` | 099f4353 | 3,294 / 3,162 / 3,235 | 7.26 / 7.49 / 7.40 | 38.5 / 40.0 / 39.3 | 54 / 51 / 51 | |
| | 348c7fc1 | 4,799 / 4,434 (failed) / 4,374 | 5.32 / 5.73 / 5.53 | 25.9 / 28.0 / 28.5 | 38 / 44 / 41 | 1.4 |
| `writer-bound` | 099f4353 | 3,097 / 3,076 / 3,056 | 7.44 / 7.57 / 7.56 | 40.7 / 41.4 / 41.7 | 52 / 47 / 48 | |
| | 348c7fc1 | 4,658 / 4,754 / 3,586 | 5.43 / 5.36 / 5.69 | 26.6 / 26.3 / 29.6 | 42 / 40 / 125 | 1.51 |
| `server` | 099f4353 | 3,094 / 3,123 / 3,227 | 4.80 / 4.97 / 4.77 | 41.2 / 40.7 / 39.4 | 49 / 48 / 47 | |
| | 348c7fc1 | 5,138 / 5,144 / 2,877 | 4.89 / 4.87 / 5.05 | 24.3 / 24.3 / 38.3 | 34 / 34 / 127 | 1.65 |
| `server-1500` | 348c7fc1 | 4,861 / 4,771 / 4,154 | 5.22 / 5.28 / 5.55 | 25.8 / 26.3 / 30.0 | 35 / 36 / 44 | |

The failed run exited with an error after a report with no violation. Its reason is unknown, because the script did not yet print incidents.
A server that reads bytes it has discarded ends a run so, but so does a process that crashes.

| Reads, MB/s | 099f4353 | 348c7fc1 | Ratio |
|---|---|---|---|
| `reader` | 957 / 937 / 982 | 6,655 / 6,437 / 5,162 | 6.7 |
| `server-reads` | 1,046 / 1,068 / 1,112 | 6,982 / 6,658 / 3,957 | 6.2 |
| `reader-ingest` | | 5,791 / 5,582 / 4,654 | |

Ceph 16.2.15 had six BlueStore OSDs on sparse files, three copies, its flash settings and no authentication, on loopback.
The load was `rados bench 6 write -b 4194304 -t 16`, and then `seq`.

| | | MB/s | CPU s/GB | Wait, ms | p99, ms | Reads, MB/s |
|---|---|---|---|---|---|---|
| `tmpfs` | Ceph | 1,278 / 1,252 / 1,306 | 9.48 / 9.68 / 9.12 | mean 52 / 54 / 51 | | 4,251 / 3,737 / 3,931 |
| | 348c7fc1 | 3,298 / 3,054 / 3,169 | 6.94 / 7.59 / 7.22 | median 20 / 21 / 20 | 30 / 30 / 36 | |
| | Ratio | 2.48 | 0.76 | | | |
| `disk` | Ceph | 564 / 648 / 623 | 7.01 / 7.69 / 7.47 | mean 119 / 103 / 108 | | 2,659 / 2,279 / 2,142 |
| | 348c7fc1 | 476 / 474 / 488 | 5.90 / 6.81 / 7.04 | median 56 / 69 / 71 | 683 / 624 / 640 | |
| | Ratio | 0.76 | 0.91 | | | |

## Against the targets

| Target | Here | |
|---|---|---|
| Four times Ceph's rate on tmpfs | 2.5 | Missed |
| Half of Ceph's CPU on disk | 0.91 | Missed |
| A p99 of twice the median on disk | 9 times | Missed |
| 70% of the rate at 4 MB, from 64 kB to 32 MB | 71% at 70 kB, 62% at 32 MB | Missed at 32 MB |
| Three times f7c1d65 at 16 kB | 1.95 | Missed |
| A lone write no slower | 2.4 against 2.6 ms | Met |

The targets of 10 GB/s for a writer or a server, and 8 for reads, are for a Zen 5. Here rate times cost puts `writer`, `server` and `size-4000k` at 25 or 26 of the 32 cores.

**Ceph was faster on this disk.** All nine of our runs, old and new, lie between 474 and 488 MB/s with stalls of 0.6 s, which suggests a throttled disk.
Ceph's runs were 6 s with no warm-up and ours 10 s with one, so an allowance for bursts would favour it. That was not tested, and the disk was not measured alone.

## On a Zen 5

32 quiet virtual cores with AVX-512. The first two cases ran in turn. Figures are MB/s, with CPU s/GB in brackets, and the writers' are not durable.

| Case | 099f4353 | ed157a62 |
|---|---|---|
| `writer` | 4,840 (4.85); 4,549 (4.92); 4,495 (4.88) | 7,902 (3.08); 7,400 (3.13); 8,074 (2.97) |
| `server` | 3,905 (3.20); 3,847 (3.27); 4,280 (3.09) | 8,447 (2.70); 8,117 (2.77); 8,428 (2.68) |
| `server-reads` | | 10,715; 11,327; 11,299 |
| `writer-bound`; `server-1500` | | 7,942 (3.01); 7,803 (2.99) |
| `reader`; `reader-ingest` | | 11,115; 9,644 |

Reads meet their 8 GB/s. A writer and a server miss their 10, with 23 or 24 cores busy; at this cost 10 GB/s would take 27 to 31.
The clocked window first cut `writer` from 7,845 (7cf10217) to 5,794 (65557e75), in one run each. c01bffbf stopped holding a fast writer to its mean rate.

## f7c1d65 and 43f3f837

On Zen 3 cores, as in the first series, with 86 GB warmed before each turn. No run in these tables lost a frame or broke a promise.

| Case | Commit | MB/s | CPU s/GB | Median wait, ms | p99, ms | Ratio of rates |
|---|---|---|---|---|---|---|
| `tmpfs` | f7c1d65 | 2,881 / 2,851 / 2,806 | 8.21 / 8.30 / 7.96 | 22.6 / 22.8 / 23.4 | 36 / 36 / 34 | |
| | 43f3f837 | 3,177 / 3,159 / 3,240 | 7.31 / 7.47 / 7.28 | 20.2 / 20.4 / 20.0 | 28 / 29 / 28 | 1.11 |
| `size-16k` | f7c1d65 | 478 / 659 / 590 | 24.34 / 20.32 / 21.59 | 267.7 / 195.9 / 206.4 | 300 / 218 / 288 | |
| | 43f3f837 | 1,619 / 1,592 / 1,665 | 15.28 / 15.82 / 15.20 | 74.4 / 76.3 / 72.9 | 110 / 108 / 103 | 2.74 |
| `size-70k` | f7c1d65 | 470 / 413 / 386 | 21.51 / 23.16 / 25.39 | 261.9 / 302.5 / 326.7 | 355 / 414 / 422 | |
| | 43f3f837 | 2,616 / 2,698 / 2,679 | 9.74 / 9.48 / 9.42 | 47.1 / 46.2 / 46.1 | 66 / 65 / 68 | 6.5 |
| `size-4000k` | f7c1d65 | 2,237 / 2,684 / 2,504 | 9.33 / 9.30 / 9.52 | 56.4 / 47.4 / 50.5 | 76 / 61 / 79 | |
| | 43f3f837 | 3,887 / 3,431 / 3,653 | 6.85 / 7.62 / 7.29 | 32.2 / 36.5 / 34.2 | 46 / 54 / 49 | 1.46 |
| `size-32000k` | f7c1d65 | 1,760 / 1,749 / 1,760 | 7.82 / 7.94 / 7.87 | 71.3 / 72.3 / 71.1 | 102 / 96 / 98 | |
| | 43f3f837 | 2,347 / 2,315 / 2,325 | 6.74 / 6.76 / 6.76 | 53.7 / 55.0 / 54.2 | 69 / 68 / 68 | 1.32 |
| `lone` | f7c1d65 | | 647 / 671 / 716 | 2.4 / 2.4 / 2.6 | 3 / 4 / 4 | |
| | 43f3f837 | | 686 / 606 / 635 | 2.4 / 2.2 / 2.3 | 3 / 3 / 3 | |

So 16 kB still misses three times f7c1d65, and 32 MB has 64% of the rate at 4 MB, where 70% was the aim.

| | Figure | f7c1d65 | 43f3f837 |
|---|---|---|---|
| Writes of 4,096 bytes: `one-writer.toml` for 3 s, with 8 servers, 2 writers and `in_flight=1024` | CPU µs for each | 202 / 181 / 195 | 139 / 130 / 133 |
| | A second | 67,850 / 73,713 / 68,104 | 75,087 / 77,511 / 76,414 |
| `bench-log --servers 600 --seconds 5 --dir /var/tmp` | Decisions a second | 63,981 / 61,863 / 71,190 | 119,876 / 115,002 / 122,125 |
| | Median wait, ms | 63 / 64 / 56 | 31 / 32 / 31 |
| | p99, ms | 106 / 108 / 93 | 101 / 106 / 94 |
| | A voter's cores | 1.03 / 1.04 / 1.01 | 1.70 / 1.71 / 1.71 |
| | A voter's MiB | 136 / 145 / 151 | 205 / 195 / 195 |
| `series.toml` for 4 s, with no faults, and `in_flight=16384` in place of its rate | Frames a second | | 797,965 / 788,819 / 790,511 |
| | Records in all | | 6,185 / 6,118 / 6,119 |
| | p99, ms | | 303 / 328 / 293 |
| | CPU s/GB | | 8.70 / 8.62 / 8.83 |

`series.toml` as it stands gave **no report** in three runs. Each was allowed 55 s, and was ended while it still waited for healing.
After 6 s they had committed 18.1, 16.7 and 18.5 GB of the 20.5 offered in five.

## The shift, at f7c1d65 and a41cd16d

On a second Zen 3 machine, warmed once: `shift.toml` for 60 s with its faults, on multicast and tmpfs, with `cluster.disk_gb=4.5`.
Each build began at 850 chunks a second, and went up or down by the result. A run ended at its first lost frame. None broke a promise.
Rows are in the order run. The last column is how long the machine's cores waited for the host's during the turn, which included other cases.

| Commit | Chunks a second | MB/s | Frames lost | Median; p99; longest wait, ms | CPU s/GB | Host's delay, s |
|---|---|---|---|---|---|---|
| f7c1d65 | 850 | 2,863 | 0 | 26; 61; 303 | 8.80 | 8 |
| a41cd16d | 850 | 2,549 | **388**, ended at 15.9 s | 33; 3,064; 3,326 | 8.49 | **335** |
| f7c1d65 | 1,000 | | **714**, ended at 3.0 s | | 10.01 | **75** |
| a41cd16d | 650 | 2,189 | 0 | 16; 30; 240 | 8.39 | 1 |
| f7c1d65 | 925 | 3,118 | 0 | 36; 114; 319 | 8.37 | 3 |
| a41cd16d | 750 | 2,527 | 0 | 16; 31; 254 | 8.48 | 3 |

**This shows no gain, and does not rule out a loss.** Both failures fell in disturbed turns, and a41cd16d's waits hardly grew from 650 to 750.
But its first lost frame was due at about 14 s, when the killed servers return. It needs calm runs at 850 and 925.

The other cases of those turns follow. A star marks a disturbed turn. On the disk, each system wrote 1,152 objects of 4 MiB. Time cut some third runs.

| | MB/s | CPU s/GB | Wait, ms | p99, ms |
|---|---|---|---|---|
| Disk, a41cd16d, with no warm-up | 378 / 680 | 7.19 / 6.92 | median 62 / 64 | 540 / 542 |
| Disk, Ceph | 518 / 437* | 7.39 / 8.87 | mean 130 / 153 | |
| Disk, SeaweedFS, which syncs one copy | 719* / 1,107* / 1,110 | 19.59 / 16.98 / 16.89 | median 88 / 57 / 57 | 342 / 204 / 219 |
| tmpfs, Ceph | 1,307 / 1,263* / 1,222 | 9.50 / 9.41 / 9.79 | mean 51 / 53 / 55 | |
| tmpfs, SeaweedFS | 1,197 / 1,176* / 1,203 | 17.90 / 17.88 / 17.84 | median 53 / 54 / 53 | 88 / 95 / 102 |
| `writer`, a41cd16d, not durable | 2,504* / 4,803 | 5.79 / 5.34 | median 49 / 26 | 79 / 36 |
| `server`, a41cd16d, not durable | 2,446* / 4,876 | 5.11 / 5.12 | median 51 / 26 | 79 / 36 |

## bdf74079 and abf0481e on a Zen 5

In turn, with one of the 32 cores busy with a simulation. Figures are MB/s, with CPU s/GB in brackets, and are not durable.

| Case | bdf74079 | abf0481e |
|---|---|---|
| `writer` | 6,949 (3.18); 7,729 (3.01); 7,700 (3.03) | 7,100 (2.98); 6,919 (2.98); 7,306 (2.94) |
| `server` | 7,300 (2.86); 8,179 (2.72); 8,095 (2.74) | 7,304 (2.56); 7,322 (2.53); 7,151 (2.63) |

**The medians fell by 8 and 10%**, although a byte costs less. These cases keep 32 writes in flight, and the median wait rose by 1 to 2 ms, so only 19 to 21 cores are busy now.
The [gap between the log's entries](../decisions/log-in-cycles.md) is the cause, as [a later trace](../decisions/one-writes-timeline.md#the-gap) showed.

heal-small.toml had not ended after 70 s there, for a reason that was not traced.

## The shift, at f7c1d65 and 5e10d63b

`shift.toml` for 60 s with its faults, on Zen 3 cores, multicast and tmpfs, with `cluster.disk_gb=5.5`. Before each turn, 110 GB were warmed. A run ended at its first lost frame, and none that reported broke a promise.
The first turn of 5e10d63b was `scripts/data-path shift`, which took 265 s. The others went in steps of 65 chunks a second.

| Turn | Commit | Lost frames, with the second at which the load ended | Held | Host's delay, s |
|---|---|---|---|---|
| 1 | f7c1d65 | 1,150 (4.8); 1,085 (6.6); 1,020 (3.8); 955 (3.4); 890 (16.2) | None | 137 |
| | 5e10d63b | 1,595; 1,520; 1,379; 1,279 | 1,020; 1,186 | 144 |
| 2 | f7c1d65 | 1,150 (4.8); 1,085 (8.4) | Probably 1,020: its load ran to the end, but our limit of 110 s cut the read-back short | 16 |
| | 5e10d63b | 1,251 (4.4) | 1,186 | 63 |
| 3 | f7c1d65 | 1,150 (4.0); 1,085 (4.6); 1,020 (5.2) | 955 | 63 |
| | 5e10d63b | Nothing higher was tried | 1,186; 1,251 | 11 |

| Commit | Held, chunks a second | MB/s | CPU s/GB | Median wait, ms | p99, ms | Longest, ms |
|---|---|---|---|---|---|---|
| f7c1d65 | 955 | 3,232 | 7.94 | 44 | 1,035 | 1,433 |
| 5e10d63b | 1,020 | 3,479 | | | 990 | 1,560 |
| | 1,186 | 4,012 / 4,026 / 4,016 | - / 6.72 / 6.73 | - / 81 / 44 | 860 / 807 / 340 | 1,226 / 1,264 / 965 |
| | 1,251 | 4,246 | 6.61 | 91 | 1,034 | 1,439 |

**The gain is about 1.2 times, where the aim was two.** Turn 2 gives 1.16, turn 3 gives 1.31, and the calmest turn of each commit 1.23.
Neither commit repeated [its single run on another machine](../decisions/what-bounds-a-shift.md#the-number), of 1,100 and 1,315.
Ten of the eleven timed losses came before the first fault. So this figure mostly measures a start on new pages of tmpfs, and not the faults.

On another such machine, whose cores waited under 0.4 s for the host in each turn:

| Case | Commit | MB/s | CPU s/GB | Median wait, ms | p99, ms |
|---|---|---|---|---|---|
| `disk-burst` | f7c1d65 | 1,128 / 981 / 923 | 7.10 / 7.30 / 7.39 | 57.2 / 66.6 / 72.2 | 127 / 116 / 121 |
| | 5e10d63b | 1,100 / 915 / 847 | 7.00 / 7.46 / 7.76 | 60.2 / 71.9 / 78.7 | 87 / 105 / 127 |
| `lone` | f7c1d65 | | 583 / 629 / 682 | 2.2 / 2.3 / 2.5 | 3 / 3 / 4 |
| | 5e10d63b | | 628 / 718 / 841 | 2.2 / 2.6 / 3.0 | 3 / 4 / 4 |

**Neither case has gained, and both may have lost.** On the disk the medians are 7% slower and 2% dearer, and a lone write takes 13% longer.
But the machine grew slower from turn to turn by more than that, and 5e10d63b always ran second. It needs runs in the other order.
