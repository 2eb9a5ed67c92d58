# Every processor second of a gigabyte

**Problem.** `shift.toml` and `flat-out.toml` had not moved since 3e015efd. The aims were 3.5 times Ceph at half its CPU, which is 4,160 MB/s at 5.15 s/GB, and half of the cost that is not work on the bytes.

**Result.** One change gains 3%, and is kept. **Both aims are missed.** The first lies beyond this machine's roofline. Nothing was found for the second.

**Method.** Virtual machines with 32 Zen 3 threads and Linux 6.18, on warmed tmpfs. Builds had no LTO. [A patch](../patches/switches-and-huge-pages.patch) to 0f003d09 has the switches, the script and two C programs.
The script changes one switch about three times a second in a running cluster, in random order, and reads the rate from the writers' interfaces. So these rates include headers. A figure after ± is a standard error.
Compare only within a row: another run of the same build differs by up to 4%.

## The account

The shift as a closed loop with no faults, 14 s after its start, at 4.52 GB/s with 29.5 threads busy. The store's rows are from `perf`, and each other thread's total from `schedstat`.
Those totals are split by a profile from the first machine, whose host took a third of its time, so those splits are rough. CPU s/GB:

| Work on the bytes | | The rest | |
|---|---|---|---|
| Three keepers' BLAKE3 | 1.29 | The writers' kernel: route, bridge, three sockets, pages | 0.55 |
| The writer's BLAKE3 | 0.45 | The servers' kernel: reads, statuses, streams, waking | 0.50 |
| Making the test's bytes | 0.11 | The servers' cores, gates and lanes | 0.50 |
| The writer stages and seals | 0.20 | The store's own code, and its journal | 0.28 |
| The writer's kernel copies | 0.14 | The store's kernel: files that still grow, mappings, `statx` | 0.35 |
| The servers' kernels copy | 0.34 | Voters and their disks | 0.51 |
| Opening the seals | 0.25 | The writers' loops, and their lanes' own work | 0.34 |
| The copy to the chunk's memory | 0.19 | Reads, and the laboratory's threads | 0.21 |
| The copy to tmpfs | 0.32 | | |
| **Together** | **3.29** | **Together** | **3.24** |

No function of ours in the right half has over 0.03. Flat out takes 7.8, since all its pages are new, and the store then has about 3.0.

## The roofline

| | |
|---|---|
| BLAKE3 with AVX2, by its 1,064 vector instructions for 512 bytes, four a cycle at 3.25 GHz | 0.16 s/GB of a core |
| The library, measured on a thread whose sibling was idle | 0.21 |
| Two siblings that both hash, each | 0.32 at best; 0.34 [measured](what-bounds-a-shift.md#our-own-blake3-for-avx2-built-and-removed) |
| Memory, 32 threads: reading; streaming stores; copying | 108; 93; 62 GB/s |
| What a shift asks of it: at most 16 passes at 4.5 GB/s | 72 GB/s |

So four hashes cannot take less than 1.3 s/GB of busy threads, and take 1.74. Memory is at about two thirds of its bandwidth.

Flat out, the bytes take 3.0 without the last copy, the kernel's network 0.7, and the cheapest way to new pages that we found 1.1. That is 4.8 of the 5.15 allowed, before any protocol, log or wake-up. Those take over 2.

## Each change alone

| GB/s | Without | With | |
|---|---|---|---|
| **Our own BLAKE3 for AVX2,** flat out | 3.23 ± 0.01 | **3.33** ± 0.01 | Kept |
| The same, `ceiling-writer.toml` with 96 in flight (not durable) | 4.96 ± 0.06 | **5.13** ± 0.05 | |
| The same in a shift, with huge pages | 4.15 ± 0.06 | 4.08 ± 0.11 | Too coarse to tell |
| A gap of 8 ms in that shift | 4.15 ± 0.06 | 4.13 ± 0.11 | The same |
| Event loops never nap, flat out | 3.23 ± 0.01 | 3.28 ± 0.02 | Not kept: naps save time at lower rates, which was not measured again |
| The writer hashes a chunk on four threads | 3.23 ± 0.01 | 3.23 ± 0.02 | |
| Every transfer is striped | 3.20 ± 0.02 | 3.18 ± 0.02 | |
| A receiving lane always stands by | 3.20 ± 0.02 | 3.15 ± 0.01 | |
| Parts of 512 KiB, behind a queue of 32 MiB | 3.20 ± 0.02 | 3.21 ± 0.03 | |
| Those last four together, with the kernel for AVX2 | 3.19 ± 0.01 | 3.15 ± 0.02 | |

**The kernel for AVX2 is back.** It [had gained 3.6%](a-full-machine.md) by the same method, and was taken out because three whole shifts could not show that. They cannot show anything so small.
It now has that gain again flat out, and for one writer that stores nothing on tmpfs. Its price is still a tenth more time for bytes that are in the cache. No Intel processor was tried.

**Wrong guess: that flat out is bound by a write's latency,** since 7 of 32 threads are idle. Every step of a write was shortened, alone and together, and 5.7 to 7.0 stayed idle while 8 threads waited for one.
That is [the plateau of the ceilings](../runs/idle-cores-at-the-ceilings.md). With over 100 runnable threads, as in the shift, 2.4 are idle, and new pages then allow 3.85 GB/s.
Linux stops searching for an idle core as a machine nears 85%, which would fit. That setting is the host's, so it is still not proven.

**Narrowing acts soon enough.** A flat-out run of 4 s on a few cores narrowed 99.3% of its transfers, so six-wide reception is no part of this account.

## Huge pages, a third and a fourth time

Two [earlier](what-bounds-durable-ingest.md#huge-pages-on-tmpfs-built-and-removed) [trials](what-bounds-a-shift.md#mappings-and-steps) had failed with no account of why. New pages are the largest part that could go, so we tried a new way, and profiled the old one.

| Flat out | GB/s | The store's CPU s/GB | |
|---|---|---|---|
| Small pages | 3.09 ± 0.09 | | |
| **In line:** the writing thread collapses 2 MiB and fills it at once, from its cache | 2.59 ± 0.06 | 3.14 | Clearing 0.31, the rest of the call 0.23, the copy 0.45, waking and unmapping 0.2 |
| Small pages, on the third machine | 3.19 to 3.23 | About 3.0 | |
| **Ahead:** a thread collapses 32 MiB at a time, and writes go through a mapping | 3.23, 3.24 and 3.36 | 2.9 | Clearing 0.33, the rest of the call 0.13, the copy 0.27, mapping again as files grow 0.25 |

| A shift's first five seconds, GB/s | |
|---|---|
| Small pages | 2.8, 3.9, 3.8, 3.9, 3.7 |
| In line | 1.9, 2.4, 2.4, 2.4, 3.2 |
| Ahead, by 16 MiB, on the third machine | 2.7, 3.5, 3.5, 3.6, 3.6 |

**Wrong guess: that a loop would predict a cluster.** In a C program on three threads, a copy took 0.19 s/GB in line against 0.60 on small pages. But every collapse waits until each processor has listed its new pages, under one lock for the machine.
Our threads slept there, and four more stood idle. Collapsing ahead hides that wait, and then saves next to nothing. On memory that the host had taken back, clearing took 3.4 s/GB for each copy.

## In turn with 3e015efd

64788ca3 has all other changes of that day too. The commits took three turns each on a fourth machine, whose host was quiet. The median is bold. No run lost a frame or broke a promise.
The shift ran with `fault=[]`, `duration_s=13`, `warmup_s=6`, `cluster.disk_gb=5.5`, `writers.chunks_per_s=0` and `writers.in_flight=24`. **That is a closed loop, and no search for the highest lossless rate was made.**

| | 3e015efd | 64788ca3 |
|---|---|---|
| Flat out, MB/s | 3,254 / 3,134 / **3,177** | 3,267 / 3,299 / **3,279** |
| Its CPU s/GB | 7.48 / 7.77 / **7.69** | **7.45** / 7.43 / 7.50 |
| The shift, MB/s | 4,408 / **4,373** / 3,953 | 4,571 / 4,190 / **4,493** |
| Its CPU s/GB | 6.85 / **6.87** / 7.45 | 6.68 / 7.08 / **6.80** |
| [One writer among cheap peers](../runs/one-part/README.md), GB/s, not durable | | **14.5** / 15.2 / 14.3 |
| One server, the same, with no reads | | 13.1 / 13.3 / **13.2** |

Flat out gains 3%, and its ranges just fail to overlap. The shift's do overlap. Ceph was not run again. Against its 1,189 MB/s and 10.3 s/GB, flat out is 2.8 times at 0.72.

**One writer and one server still miss 20 and 15 GB/s.** They had [13.9 and 12.3](fast-hosts.md) on another machine. No thread of either is over 73% busy, and the machine is on its plateau, with 6 or 7 threads idle.
The writer takes 15.4 threads and its peers 8, so 20 GB/s needs 32. The server takes 10.3 without its voter, and the rest 15, so 15 GB/s needs 29. Only more or faster cores can show whether they scale.

## Not built

- **Receiving straight into the mapped file** would save the 0.19 of one copy, and some of the hash's waits for memory. That is about 5%, on tmpfs only.
- **A path round the kernel's network,** such as AF_XDP, could save at most the 0.7. It needs privileges and a card's driver, and a bridge of virtual links would not show it.
