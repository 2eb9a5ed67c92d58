# The store's share of a large write

**Problem.** `flat-out.toml` on a disk had a p99 of five times its median. The store and its journal took 0.51 CPU s/GB there, where plain writes take 0.15, and 2.06 on tmpfs.
The aims were a p99 of twice the median, less CPU, and twice the rate on tmpfs. **Nothing that we tried in the store was worth keeping.**

## The tail is the device's

A temporary patch logged each stage of each write, and every call to the disk. The machine was a quiet virtual EPYC with 32 cores and no AVX-512. Six servers shared its one ext4 disk,
at 2.4 GB a run. Each stage ends when the third server gets there. Slashes separate runs.

| Mean ms | Sending | Writing and journal | The log | The note | Return |
|---|---|---|---|---|---|
| The middle fifth of writes | 15 / 14 / 14 | 38 / 41 / 41 | 12 / 13 / 11 | 11 / 9 / 8 | 1 |
| The slowest 3% | 28 / 22 / 18 | 49 / 58 / 48 | 20 / 16 / 16 | 20 / 22 / 25 | 1 to 3 |

No stage stands out. Any sync, however small, may wait for the device's whole queue: the p99 was 19 to 23 ms for segments, the journal and the log alike.
**Wrong guess:** that making and growing segments made the tail. `fallocate` had a median of 0.1 ms or less, and never took over 16.

| | MB/s | p50, ms | p99, ms |
|---|---|---|---|
| **As it is: three threads a disk** | 844 / 848 / 879 | 78 / 79 / 76 | 130 / 130 / 109 |
| Zeros ahead of the journal and the log, so that a sync writes no inode | 858 / 780 / 781 | 79 / 77 / 81 | 153 / 356 / 153 |
| One thread, for a shorter queue | 668 / 908 / 467 | 99 / 74 / 139 | 144 / 106 / 225 |
| Eight threads | 977 | 69 | 121 |
| No writing ahead | 967 | 68 | 122 |

So the p99 is 1.4 to 1.7 times the median while the device is steady. In the one run with 4.6 times, the device fell from 2,560 to 505 MB/s, and all of the slowest writes ended within the same 200 ms.
On a machine whose disk others used, runs had 1.6 to 5.6 times. There, 18 plain threads that wrote and synced 4 MiB, with no chunkcast, had 2.6, 2.9 and 7.4 times.

## CPU on a disk

On four Zen 5 cores, without hashing, the store and the journal took 0.47 s/GB: 0.15 in `pwritev`, 0.09 in `fdatasync`, 0.06 in other calls, and the rest in no function of note. Two later runs gave 0.66 and 0.48,
and 0.44 and 0.47 without writing ahead. A copy needs three writes with a sync each, where the floor of 0.15 counts one, and in a virtual machine each costs exits and wake-ups.
[Merging them](store-journal.md) would give up telling a tear from rot.

## Huge pages on tmpfs

`MADV_COLLAPSE` gives a file huge pages however its tmpfs is mounted. But a virtual machine returns its free huge pages to its host, and keeps the small ones.

| CPU s/GiB, in a plain C program | Small pages | Huge pages |
|---|---|---|
| A new file of 1 GiB, in memory that was just freed | 0.55 to 0.65 | 0.18 to 0.32 |
| A new file of 6 GiB, after a pause of 6 s | 0.78 / 0.98 | 1.77 / 1.29 |
| Overwriting | 0.26 | 0.08 |

| `flat-out.toml` on tmpfs, MB/s | Small pages | Huge pages | Huge pages while they pay, by the thread's clock |
|---|---|---|---|
| Four Zen 5 cores, memory just freed | 693 / 678 / 749 | 775 / 791 / 836 | |
| The same, memory as found | 714 | 379 / 565 | |
| The 32 quiet cores, after one run | 2,144 / 2,237 / 2,277 | 2,465 | 1,691 / 2,126 / 1,825 |

In the last row, the last column always ran before the first, on colder memory. Commit `5067b8e6` has it, and `5d80480c` removes it: it gains an eighth at best, on a medium that keeps nothing.
The store is 2 of 5.5 s/GB there, so even a free one would not double a rate that the cores bound.

A second such machine confirmed the choices. On tmpfs, small pages gave 2,537 / 2,952 MB/s, huge ones 2,348 / 2,730, and eight threads 2,985 / 2,911.
On its disk, three threads gave 1,041 / 689, eight 789 / 729, and no writing ahead 703 / 769. The code from before all lanes had a p99 of 2.4 and 1.7 times its median there.
