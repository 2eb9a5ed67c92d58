# Ingest on a full machine

## The problem

`shift.toml` [stops at 1.2 times f7c1d65](what-bounds-a-shift.md), and `flat-out.toml` on tmpfs at 2.5 times Ceph. The aims are 2 and 4. Earlier trials of three samples each could not tell a gain of 3% from noise.

**Result.** Two changes gain 3.6% and 5% when switched alone. In whole shifts their gain is within the noise, so neither was kept. **Both aims are still missed.**

**Method.** Three virtual machines with 32 Zen 3 cores, Linux 6.18 and warmed memory. Switches changed one thing every 0.7 s in a running cluster, in random order.
The patch was not kept. The load was the shift as a closed loop, with no faults, once files were being recycled.
Compare only within a table.

## Transfers are narrowed already

**Wrong guess:** that some transfers stay six wide at the limit. In whole shifts 99.8% were narrowed, and all in `flat-out.toml` on tmpfs after its first second. So narrowing sooner has nothing to gain.
Opening them wide cost only 3%. That is not the price of spares, since a transfer can still narrow once it is under way.

## The profile

CPU s/GB at 18e66cc1, from 2 s of `perf` each. The bytes in those seconds are estimated, so a column may be off by a tenth.

| | Shift, 4.1 GB/s | Flat out, tmpfs | Flat out, disk |
|---|---|---|---|
| BLAKE3, four times | 1.90 | 1.68 | 1.84 |
| The store's other work | 0.98 | 2.37 | 0.52 |
| Servers: the two copies and the MACs | 0.86 | 0.75 | 1.93 |
| Servers: all else | 0.92 | 0.75 | 1.60 |
| Writers' lanes, with the bridge | 0.92 | 0.82 | 1.21 |
| Clients' loops | 0.29 | 0.23 | 0.38 |
| Voters and their disks | 0.52 | 0.61 | 0.47 |

On new pages of tmpfs, the kernel takes 2.1 of the store's share. The copy is 0.4 of that, and the rest is work for each page of 4 KiB.
On the disk, receiving costs twice as much, as it would six wide. Cores are idle there, so spares are kept by design.

## Each change alone

With 40 writes in flight from each writer, as when a shift is behind. Each row is the mean of 17 samples, which lie within about a tenth of it.

| | GB/s | CPU s/GB | Runnable threads |
|---|---|---|---|
| As before | 4.45 | 6.40 | 128 |
| **Our own BLAKE3 for AVX2** | **4.61** | 6.19 | 126 |
| The library, with two lines of each next leaf prefetched; four | 4.57; 4.45 | 6.24; 6.39 | 128 |
| A gap of 3 ms between the log's entries | 4.55 | 6.32 | 131 |
| **A gap of 8 ms** | **4.68** | 6.23 | 131 |
| That gap, and clients' questions gather for 2 ms | 4.62 | 6.32 | 131 |
| That gap, and event loops turn every 1 ms at most | 4.67 | 6.25 | 132 |
| That gap, and `SCHED_BATCH` for bulk threads; with slices of 10 ms | 4.71; 4.71 | 6.26; 6.29 | 137; 143 |
| That gap, and no receiving lanes | 4.51 | 6.12 | 80 |
| Nice 10 for the store's threads | 4.38 | 6.63 | 161 |

With 12 in flight and 8 samples each, the rate was 4.11 before and 4.22 with a gap of 5 ms. These gave 3.95 to 4.09: no sending lanes, no writing ahead, prefetching whole leaves at once, streaming stores of 32 bytes, and reads of two messages.
Ordinary stores in place of streaming ones gave 3.76. They add one pass over memory in each keeper.

`flat-out.toml` on tmpfs, in three runs with four samples each:

| | GB/s | Runnable threads |
|---|---|---|
| As before | 3.15 / 3.17 / 3.09 | 38 |
| **Our own BLAKE3 for AVX2** | 3.24 / 3.31 / 3.20 | 36 |
| The library, with two lines prefetched | 3.12 / 3.22 / 3.12 | 37 |
| A gap of 1 ms | 3.15 / 3.11 / 3.10 | 36 |
| A gap of 3 ms | 2.99 / 2.94 / 2.91 | 31 |

## The decisions

**The kernel for AVX2 stayed out,** until [more runs](every-second-of-a-gigabyte.md#each-change-alone) brought it back. The commit "hash: use our own kernel with AVX2 too" has it. It [had been removed](what-bounds-a-shift.md#our-own-blake3-for-avx2-built-and-removed) on the evidence of a loop, which predicted 1.5%. In a loop it is still a tenth slower than the library for bytes in the cache.
No Intel processor was tried, and reads and small chunks were not measured with it.

**So does a gap that follows the machine's load,** in "voter: keep a longer gap while large chunks crowd the machine". A gap helps where writes queue for processors, and harms a writer with few in flight. The number of runnable threads tells these apart: 4 for each core, against 1.2.
So that gap grows to 8 ms between 1.5 and 3. It also needs 0.5 to 2 GB/s of commits, so that small writes on a machine that others keep busy lose nothing. The simulator gives voters no load, and so cannot check this rule. And only a cluster that shares one machine would gain, since a voter knows only its own load.

## Whole shifts

`shift.toml` with `cluster.disk_gb=5.5`, cut to 44 s with all four faults, at 1,300 chunks a second. The builds ran in turn, and no run had a violation.

| | Frames lost | MB/s | CPU s/GB | Median wait, ms | p99, ms |
|---|---|---|---|---|---|
| Before | 0 / 11,014 / 19 | 4,459 / 4,182 / 4,397 | 6.49 / 7.00 / 6.68 | 208 / 1,655 / 906 | 1,451 / 2,832 / 1,674 |
| With both changes | 0 / 6 / 17 | 4,448 / 4,421 / 4,373 | 6.51 / 6.67 / 6.76 | 131 / 224 / 813 | 1,154 / 1,378 / 1,641 |

Waits were shorter in each pair, but the ranges overlap, and each build held this rate once in three. **So no higher rate is claimed.**

## What is left

- **The start.** A shift carries 2.9 GB/s in its first second and 3.6 in the next four, on new pages. At 4.4 GB/s that leaves a backlog of a second, which is half of what loses a frame.
- **Passes over memory.** Receiving straight into a mapped file would spare each keeper two, or about an eighth by arithmetic. It was again not built, since no drive could use it.
- Twice f7c1d65 needs 3.8 s/GB. Hashes, MACs and copies alone take 3.4.
