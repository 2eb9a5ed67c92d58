# The figures of 33c2cdb5

[Later figures](figures-of-0.3.0.md) have replaced most of these. Release builds of f7c1d65 and 33c2cdb5 took three turns each, with f7c1d65 first.
Each section had a fresh virtual machine that did nothing else: 32 EPYC cores, 128 GiB and one virtual disk. Its host had other tenants.
Before each turn, tmpfs was filled and emptied. Both builds ran the scripts and workloads of 33c2cdb5. Slashes separate turns, and ratios are of medians.

## The shift on tmpfs

Zen 3. `chunkcast bench workloads/shift.toml --stop-at-loss --fabric multicast --dir /dev/shm --set cluster.disk_gb=5.5 --set writers.chunks_per_s=RATE`,
with `--set 'fault=[]'` for no faults. Rates went in steps of 5%, and rows are in the order run. No run broke a promise or had an incident.
The last column is how long the machine's cores waited for the host's in that turn, in all.

| Turn | Commit | Faults | Chunks a second | Frames lost | MB/s | CPU s/GB | Median; p99; longest wait, ms | Host's delay, s |
|---|---|---|---|---|---|---|---|---|
| 1 | f7c1d65 | Yes | 1,076 | **82**, ended at 4.4 s | | | | 98 |
| | | Yes | 1,025 | 0 | 3,464 | 7.28 | 43; 624; 851 | |
| | 33c2cdb5 | Yes | 1,308 | **1**, ended at 8.7 s | | | | 31 |
| | | Yes | 1,245 | **1**, ended at 11.6 s | | | | |
| | | Yes | 1,186 | 0 | 4,030 | 6.75 | 52; 1,019; 1,395 | |
| | | No | 1,245 | 0 | 4,223 | 6.66 | 100; 887; 1,291 | |
| | | No | 1,308 | **1**, ended at 5.6 s | | | | |
| 2 | f7c1d65 | Yes | 1,076 | **8**, ended at 9.2 s | | | | 16 |
| | | Yes | 1,025 | 0 | 3,463 | 7.74 | 52; 1,005; 1,197 | |
| | 33c2cdb5 | Yes | 1,245 | **3**, ended at 20.9 s | | | | 46 |
| | | Yes | 1,186 | 0 | 4,016 | 6.75 | 69; 639; 1,121 | |
| | | No | 1,245 | 0 | 4,201 | 6.78 | 146; 1,228; 1,526 | |
| | | No | 1,308 | **1**, ended at 12.3 s | | | | |
| 3 | f7c1d65 | Yes | 1,076 | **30**, ended at 52.6 s | | | | 24 |
| | | Yes | 1,025 | 0 | 3,444 | 7.69 | 44; 1,352; 1,462 | |
| | 33c2cdb5 | Yes | 1,245 | 0 | 4,224 | 6.59 | 79; 983; 1,393 | 15 |
| | | Yes | 1,308 | **1**, ended at 21.1 s | | | | |
| | | No | 1,308 | 0 | 4,420 | 6.61 | 507; 1,510; 1,837 | |
| | | No | 1,373 | **1**, ended at 21.7 s | | | | |

**The gain is 1.16 times, where the aim was two.** In each turn the rate with faults was one step below that without, which is 95%. Steps of 5% cannot place it more closely than 91 to 100%.

## The data path, Ceph and SeaweedFS

Zen 3. `scripts/data-path --binary BUILD CASE`. No run lost a frame or broke a promise. **The host was busy in f7c1d65's second turn and in 33c2cdb5's first.**
The cores waited 63 / 580 / 8 s for it in the turns of f7c1d65, which Ceph shared, and 1,341 / 3 / 84 s in those of 33c2cdb5, which SeaweedFS shared.

| Case | System | MB/s | CPU s/GB | Median wait, ms | p99, ms |
|---|---|---|---|---|---|
| `tmpfs` | 33c2cdb5 | 932 / 3,191 / 2,974 | 9.60 / 7.24 / 7.67 | 69.7 / 20.5 / 21.8 | 115 / 30 / 32 |
| | f7c1d65 | 2,816 / 1,331 / 2,812 | 8.50 / 8.88 / 8.19 | 23.2 / 48.4 / 23.2 | 34 / 81 / 37 |
| | Ceph | 1,189 / 1,004 / 1,253 | 10.35 / 11.63 / 9.68 | mean 56 / 67 / 53 | |
| | SeaweedFS | 640 / 1,229 / 1,235 | 20.17 / 17.30 / 17.08 | 98.9 / 52.4 / 52.1 | 192 / 89 / 89 |
| `disk-burst` | 33c2cdb5 | 511 / 964 / 863 | 9.18 / 6.97 / 7.23 | 123.1 / 66.2 / 77.0 | 296 / 92 / 97 |
| | f7c1d65 | 990 / 626 / 912 | 7.43 / 9.30 / 7.19 | 65.6 / 103.0 / 72.0 | 127 / 194 / 123 |
| | Ceph | 572 / 482 / 593 | 8.39 / 9.42 / 7.69 | mean 117 / 139 / 113 | |
| | SeaweedFS | 478 / 1,044 / 1,060 | 22.14 / 17.06 / 17.67 | 122.7 / 56.0 / 56.7 | 501 / 250 / 260 |
| `disk` | 33c2cdb5 | 666 / 615 / 492 | 8.30 / 7.15 / 7.16 | 98.8 / 68.9 / 70.6 | 150 / 473 / 447 |
| | f7c1d65 | 466 / 487 / 489 | 8.63 / 8.19 / 7.20 | 85.2 / 83.6 / 72.1 | 685 / 647 / 578 |
| `size-16k` | 33c2cdb5 | 411 / 1,854 / 1,396 | 21.99 / 13.45 / 15.67 | 307.2 / 65.0 / 87.5 | 449 / 93 / 121 |
| | f7c1d65 | 569 / 174 / 578 | 22.35 / 35.36 / 21.63 | 223.8 / 723.3 / 219.9 | 259 / 892 / 250 |
| `size-64k` | 33c2cdb5 | 295 / 2,891 / 2,525 | 21.94 / 8.50 / 9.32 | 395.4 / 43.1 / 49.3 | 701 / 61 / 69 |
| | f7c1d65 | 746 / 191 / 665 | 15.01 / 27.28 / 14.80 | 168.0 / 844.1 / 188.7 | 196 / 964 / 229 |
| `size-70k` | 33c2cdb5 | 487 / 2,942 / 2,607 | 17.31 / 8.59 / 9.22 | 249.5 / 42.3 / 47.6 | 514 / 60 / 67 |
| | f7c1d65 | 295 / 225 / 366 | 29.96 / 40.39 / 25.77 | 414.2 / 537.0 / 323.5 | 494 / 683 / 451 |
| `size-166k` | 33c2cdb5 | 1,113 / 3,172 / 3,114 | 11.32 / 7.79 / 8.05 | 108.2 / 39.3 / 39.9 | 243 / 55 / 56 |
| | f7c1d65 | 561 / 181 / 614 | 20.92 / 37.55 / 19.78 | 221.4 / 689.5 / 204.8 | 260 / 788 / 248 |
| `size-690k` | 33c2cdb5 | 440 / 3,456 / 3,242 | 15.95 / 7.53 / 7.86 | 276.8 / 35.9 / 38.2 | 475 / 51 / 53 |
| | f7c1d65 | 1,568 / 495 / 1,820 | 12.55 / 17.79 / 11.77 | 82.0 / 253.5 / 69.9 | 94 / 325 / 82 |
| `size-4000k` | 33c2cdb5 | 713 / 3,523 / 3,311 | 12.10 / 7.49 / 7.78 | 174.8 / 35.6 / 37.8 | 291 / 53 / 57 |
| | f7c1d65 | 2,376 / 1,017 / 2,563 | 9.87 / 10.93 / 9.60 | 53.3 / 124.7 / 49.5 | 69 / 171 / 68 |
| `size-32000k` | 33c2cdb5 | 683 / 2,379 / 2,293 | 10.16 / 7.33 / 7.49 | 180.4 / 53.6 / 54.5 | 282 / 72 / 71 |
| | f7c1d65 | 1,739 / 1,035 / 1,771 | 8.10 / 9.33 / 7.97 | 72.0 / 121.1 / 70.5 | 100 / 154 / 103 |
| `small` | 33c2cdb5 | 162 / 322 / 314 | 48.07 / 31.40 / 32.59 | 48.7 / 25.1 / 25.7 | 80 / 37 / 38 |
| | f7c1d65 | 279 / 231 / 279 | 49.54 / 56.37 / 48.01 | 29.2 / 34.6 / 28.7 | 49 / 60 / 45 |
| `lone` | 33c2cdb5 | | 1,115 / 622 / 659 | 4.2 / 2.2 / 2.3 | 9 / 3 / 3 |
| | f7c1d65 | | 756 / 914 / 668 | 2.8 / 3.3 / 2.4 | 4 / 5 / 4 |

Ceph 16.2.15 was [set up as before](data-path.md#099f4353-348c7fc1-and-ceph), and ran `rados bench` for 6 s on tmpfs.
SeaweedFS 4.18 had six volume servers, and ran `weed benchmark -replication 002 -fsync -writeOnly -size 4194304 -c 16 -n 2500`.
On the disk each wrote 525 objects, which is the 2.2 GB of `disk-burst`.

## The shift on a disk, series, the log and the clients

Zen 3. The cores waited under 1 s for the host in each turn of f7c1d65, and 30 / 16 / 37 s in those of 33c2cdb5. No run broke a promise.
Our time limit cut the last turn after `series.toml`, so most figures of 33c2cdb5 have only one or two runs.

The shift had its faults, `--dir /var/tmp`, and a `cluster.disk_gb` of an eightieth of the rate. Each rate ran once.

| Chunks a second | Commit | Frames lost | MB/s | CPU s/GB | Median; p99; longest wait, ms |
|---|---|---|---|---|---|
| 64 | f7c1d65 | 0 | 214 | 9.70 | 13; 28; 49 |
| | 33c2cdb5 | 0 | 214 | 10.92 | 16; 32; 85 |
| 96 | f7c1d65 | 0 | 320 | 9.89 | 17; 36; 66 |
| | 33c2cdb5 | 0 | 320 | 10.32 | 19; 243; 537 |
| 144 | f7c1d65 | **124**, ended at 16.6 s | | | |

**This shows no gain on the disk.** At both rates 33c2cdb5 took more CPU and waited longer. It did not run at 144.

| `series.toml`, frames offered a second | Lost | Acknowledged a second, during the load | Records | CPU s/GB | Median; p99; longest wait, ms |
|---|---|---|---|---|---|
| 1,000,000 | 0 | 843,512 | 5,391 | 8.11 | 692; 1,492; 1,593 |
| 1,000,000 | 0 | 831,208 | 5,407 | 8.23 | 800; 1,361; 1,899 |
| 1,000,000 | **53,817** | 742,208 | 5,707 | 9.02 | 1,169; 2,011; 2,539 |
| 850,000, straight after that | 0 | 708,339 | 4,763 | 9.02 | 767; 1,539; 1,759 |

**A million a second is not sustained.** A backlog grew in every run, and 5 s were too short for it to cost frames in three of them.

| | | f7c1d65 | 33c2cdb5 |
|---|---|---|---|
| `bench-log --servers 600 --seconds 5 --dir /var/tmp` | Decisions a second | 68,144 / 60,436 / 63,982 | 119,943 / 126,740 |
| | Median wait, ms | 58 / 65 / 62 | 30 / 28 |
| | p99, ms | 107 / 116 / 108 | 117 / 83 |
| `heal-small.toml` | Copies a second | | 133,940 / 128,950 |

| `scripts/archive-speed` | `archive`, GB/s, three times on one cluster | CPU s/GB | `evict`, GB/s |
|---|---|---|---|
| 3 GB in chunks of 4 MB | 3.05, 3.21, 3.15 | 3.9 | 10.68 |
| 1 GB in chunks of 16 kB | 0.98, 1.00, 0.99 | 6.8 | 2.23 |

| `scripts/series-speed` | |
|---|---|
| Writing from Rust; C++; Python, frames a second | 554,549 / 508,788; 517,113 / 536,210; 496,730 / 506,968 |
| Following from Rust; reading an array from Python | 264,216 / 270,435; 70,930 / 75,227 |
| One at a time, µs: a lone chunk; a frame; a frame whose index is known | 1,092 / 1,040; 1,499 / 1,467; 858 / 837 |
| The same, 64 at once | 35.0 / 31.5; 73.5 / 58.2; 45.3 / 37.0 |
| One at a time, µs for the first read: a chunk of 4 kB; 4 kB of 4 MB | 1,084 / 1,076; 1,113 / 936 |
| The same, 32 at once | 69.8 / 76.8; 82.5 / 102.6 |

We allowed that script 70 s, and it gave no figure for a follower's delay. It does not hang: on twelve Zen 5 cores it ends after 72 s, and gives 1.05 ms. The page has the one run of `scripts/interfaces`, in which the group on a series did not run.
There `get_many` read 52% and 45% of Rust's rate, at 4 MB and 16 kB, and a group on plain chunks 27% and 50%. **`get -r` of small chunks had 16%**, where three cores once gave 40%.

## On a Zen 5

`scripts/data-path CASE` at 33c2cdb5 alone, in three rounds on 32 quiet cores. The first four cases discard their bytes.

| Case | MB/s | CPU s/GB | Median wait, ms | p99, ms |
|---|---|---|---|---|
| `writer` | 7,855 / 8,498 / 8,669 | 2.97 / 2.79 / 2.72 | 15.8 / 14.7 / 14.5 | 24 / 22 / 20 |
| `writer-bound` | 8,277 / 8,206 / 8,305 | 2.80 / 2.83 / 2.84 | 15.1 / 15.3 / 15.1 | 22 / 21 / 21 |
| `server` | 8,971 / 7,199 / 9,153 | 2.44 / 2.53 / 2.42 | 14.0 / 17.2 / 13.7 | 19 / 27 / 19 |
| `server-1500` | 8,260 / 6,862 / 8,254 | 2.71 / 2.91 / 2.72 | 15.2 / 18.1 / 15.3 | 21 / 28 / 21 |
| `reader` | 12,380 / 12,284 / 12,336 | | | |
| `reader-ingest` | 11,179 / 10,674 / 11,169 | | | |
| `server-reads` | 11,982 / 11,936 / 12,581 | | | |
| `tmpfs` | **2,076 / 1,817 / 2,059** | 10.76 / 11.92 / 10.78 | 33.3 / 38.8 / 33.6 | 56 / 60 / 51 |
| `lone` | | 648 / 613 / 594 | 2.1 / 1.9 / 2.0 | 4 / 3 / 3 |

`tmpfs` is slower here than on the Zen 3. This machine hands freed memory back to its host, so first touches are the likely cause. That was not verified.

## After the last fix

83b05a0d took three turns with the baseline, 87caa5b5, on 32 Zen 3 cores. **The host was busy in the second and third.**

| `scripts/data-path` | 87caa5b5 | 83b05a0d |
|---|---|---|
| `tmpfs`, MB/s | 2,312 / 766 / 1,347 | 3,133 / 1,684 / 1,845 |
| Its CPU, s/GB | 7.8 / 11.7 / 9.4 | 7.7 / 7.9 / 7.7 |
| `disk-burst`, MB/s | 583 / 394 / 453 | **494** / 756 / 849 |
| Its CPU, s/GB | 8.9 / 11.0 / 10.3 | 7.2 / 7.5 / 7.2 |
| `lone`, ms | 1.9 / 2.3 / 2.2 | **2.2 / 3.2 / 2.8** |

Only 83b05a0d ran the rest. None had a violation.

- **`flush.toml` on the relay** sent 1.10, **1.35** and 1.28 bytes a byte, where the aim is 1.3. All 1,255 writes were acknowledged each time, the slowest after 8.5 s.
- **`rack-rebuild.toml`** on real multicast lost no frame, and no write waited over 71 ms. The ten survivors rebuilt 155, 479 and 507 MB/s together.
- **`scripts/kernel-queues`** ran in the second turn, with no TCP. Its cases 01, 04, 07, 08 and 12 used 89, 67, 95, **81** and 96% of their links, with no wait over 2.0 s.

| `campus.toml`, simulated on new seeds | GB/s | Frames lost | p99; longest wait, ms | Bytes a byte |
|---|---|---|---|---|
| Seed 4 | 199.0 | 0 | 255; 434 | 1.03 |
| Seed 5 | 199.1 | 0 | 279; 384 | 1.03 |
| Seed 6 | 200.7 | 0 | 285; 430 | 1.04 |
| Seed 4, with no faults | 199.5 | 0 | 38; 81 | 1.01 |

The four ran side by side, in 133 s.
