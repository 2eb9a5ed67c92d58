# What bounds durable ingest

## The problem

`flat-out.toml` carried 2.5 times as much as Ceph on tmpfs, where the aim is 4. On a disk it took 0.91 of Ceph's CPU, where the aim is 0.5, and its p99 was nine times its median.
One writer with `discard` was half as fast again, so we blamed the store.

Figures are from quiet virtual machines with 32 Zen 3 cores and Linux 6.18, unless a line says otherwise. Each is one run, and slashes separate runs.

## Where the CPU and the time go

CPU s/GB by thread, from `perf` at bdf74079:

| | tmpfs, 3,015 MB/s | Disk, 378 MB/s |
|---|---|---|
| Writers: making and hashing the bytes | 0.59 | 0.51 |
| Writers: sending, and the bridge | 1.14 | 1.41 |
| Servers: receiving | 1.61 | 2.60 |
| Keepers: hashing | 1.31 | 1.10 |
| **Store and journal: all else** | **2.27** | **0.44** |
| Voters | 0.60 | 0.55 |

On the disk, syncs, extents and pinning together take 0.34. Half of Ceph's CPU is 3.7, so no change to the store can reach it. BLAKE3 on AVX2 takes 1.6 of that alone.

The workload keeps 16 chunks in flight, so its rate is 67 MB over the time of one write, and only 70% of the cores are busy. A temporary patch logged each step.
These are mean milliseconds for the slowest of three keepers, on a host that was busier than usual:

| | Hash | Offer | Transfer | Store | Log | Note | Verdict | MB/s |
|---|---|---|---|---|---|---|---|---|
| tmpfs, writing ahead behind 4 MiB at most | 2.4 | 0.4 | 6.8 | 6.1 | 4.5 | 1.2 | 0.9 | 2,761 |
| The same behind 8 ms of work, in parts of 1 MiB | 2.3 | 0.4 | 7.8 | 3.7 | 4.6 | 1.3 | 0.7 | 2,901 |
| The same on a tmpfs with `huge=always` | 2.4 | 0.5 | 8.2 | 2.9 | 5.3 | 1.4 | 0.7 | 2,925 |
| The same on the disk | 2.6 | 0.5 | 16.3 | 42.4 | 4.4 | 1.9 | 0.7 | 963 |

**With `discard`, this workload carried only 3,573 and 3,873 MB/s**, in a series where tmpfs gave 2,890 and 3,190. So a store that wrote nothing would reach three times Ceph.

## Writing ahead under load

A loaded server wrote only whole chunks, since it nearly always had 4 MiB to write. On a fast disk that is no queue.

| Write lanes | Longest queue, MiB | Jobs | Part, KiB | tmpfs, MB/s | p99, ms | Disk, MB/s |
|---|---|---|---|---|---|---|
| 3 | 4 | 2 | 2,048 | 3,133 / 3,123 | 42 / 47 | 1,149 / 1,056 |
| 8 | 4 | 2 | 2,048 | 2,895 / 2,888 | 42 / 34 | 1,043 |
| 8 | 16 | 6 | 2,048 | 3,179 / 2,846 | 28 / 32 | |
| 8 | 16 | 6 | 1,024 | 3,207 / 3,176 | 28 / 29 | 938 |
| 8 | 32 | 8 | 512 | 3,241 / 3,289 | 36 / 30 | |

A long queue helps a fast disk and harms a saturated one. Two rules were run in turn with f7c1d65:

| | tmpfs, MB/s | p99, ms | Disk, MB/s |
|---|---|---|---|
| f7c1d65 | 2,744 / 2,679 / 2,590 | 46 / 45 / 48 | 994 / 984 |
| 16 MiB, in parts of 2, once a server hears 0.8 GB/s (5829f23e) | 2,989 / 2,851 / 2,879 | 31 / 33 / 31 | 922 |
| **12 ms of what it keeps**, in parts of 0.6 ms | 2,875 / 2,678 / 3,145 | 31 / 34 / 29 | 1,026 / 978 |

They tie on tmpfs. The second rule's queue was taken for the disk, on few runs, with the fixed parts of 1 MiB of 44c7b0de. That pair was not run together.

## Huge pages on tmpfs: built, and removed

`MADV_COLLAPSE` gives a file on tmpfs huge pages however it was mounted. It waits for every processor, so c1d3e144 had a thread do it ahead of the writes.

| CPU s/GB for one copy, in a C program | 3 threads, Zen 5 | 12 threads, Zen 3 |
|---|---|---|
| `pwrite` to new small pages | 0.59 | 0.58 |
| To small pages that exist, as in a recycled segment | 0.27 | 0.57 |
| Collapsing, plus `pwrite` | 0.14 + 0.07 | 0.23 + 0.35 |
| Collapsing, plus streaming stores to a mapping | | 0.20 + 0.18 |

**Wrong guess:** that the first column would hold. With many writers, memory bandwidth seems to be what is short, and a collapsed page is cleared before it is written.

| | Small pages | Huge pages |
|---|---|---|
| `flat-out.toml`, MB/s | 3,015 / 3,099 | 2,754 / 2,766 |
| 18 s of `shift.toml` at 900 chunks a second, frames lost | 0 | 2,388 |
| `flat-out.toml` on four Zen 5 cores whose host takes free memory back, MB/s | 814 | 391 / 429 |

ec638930 removed it. Mappings, which no drive uses, [came later](what-bounds-a-shift.md#mappings-and-steps). Recycling and a segment for each thread [were there already](store-writes.md).

## The stalls on the disk are its own

Eighteen threads wrote 4 MiB at a time to files of their own, direct and synced, with no chunkcast. The disk gave 5.3 GB/s for the first 8 GB, and 0.48 after that.
Its median was 16 ms and its **p99 262 ms, or 16 times that**. A run of `flat-out.toml` straight afterwards had 61 and 625, and wrote 3.03 bytes for each byte.

A run with `writers.stop_after_gb=2.2` stays within that allowance. Nine such runs, with different settings, had a p99 of 1.1 to 1.6 times their median. f7c1d65 had 1.5.

By arithmetic the allowance gives three copies 600 MB/s over Ceph's 6 s, and 430 over our 10 s. Ceph got 623 and we 476, so that comparison measured the length of the runs.
