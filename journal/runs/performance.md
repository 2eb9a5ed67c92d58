# Performance

## The number

The highest rate at which [shift.toml](../../workloads/shift.toml) lost no frame for 60 s is **622 MB/s on one disk and 3,474 MB/s on tmpfs**.
Eighteen servers keep three copies, old runs are retired to make room, and servers are killed, paused and slowed, the leader last.

```sh
sudo chunkcast bench workloads/shift.toml --search --fabric multicast --dir /var/tmp --set cluster.disk_gb=1.15 --set writers.chunks_per_s=200
sudo chunkcast bench workloads/shift.toml --search --fabric multicast --dir /dev/shm --set cluster.disk_gb=4.5 --set writers.chunks_per_s=1030
```

Each is one search at commit dcacf4f, on an otherwise idle virtual machine with 32 EPYC cores, no AVX-512, and one virtual disk.
Every probe that finished is listed, and none had a violation. A probe that fails ends at its first lost frame.

| Data on | Faults | Held, chunks a second | MB/s | p99, ms | Longest wait, ms | Rates that lost frames |
|---|---|---|---|---|---|---|
| Disk | Yes | **185** | **622** | 55 | 124 | 192, 200 |
| Disk | No | 192 | 645 | 86 | 197 | |
| | | 210 | 705 | 194 | 537 | 219, 229, 274, 332, 366, 384 |
| tmpfs | Yes | **1,030** | **3,474** | 423 | 632 | 1,125, 1,228, 1,465, 1,780, 1,962, 2,060 |

The rate of 1,030 held once and was not repeated. On a second machine of the same kind, at commit fefcfb5, 1,080 did not hold: without faults it lost 31 frames and
carried 3,412 MB/s, and with faults the run ended before it had measured any wait. Earlier figures were 585 and 2,838 MB/s at commit 7d73cd5, and 600 and 3,287 at b6a3944.

| Aim | Result | |
|---|---|---|
| The search ends within 5% | On disk, 4% in both searches. On tmpfs it was stopped at 9% | met on disk, **missed** on tmpfs |
| The cluster writes five times its space | 5.4 times on disk and 7.7 times on tmpfs | met |
| With faults, 90% of the figure without | 88% on disk. On tmpfs there was no search without faults | **missed** on disk |
| Without faults, 85% of flat out when new and empty | See below | not settled |
| At 80% of the figure, p99 in the last ten seconds is within 1.25 times that before the first fault | 43.8 against 44.2 ms | met on tmpfs |
| At 80% of the figure, no write waits over 600 ms | 193 ms | met on tmpfs |

- The run at 80% is one run at 824 chunks a second, on the second machine. It lost no frame. The two p99s are medians of the p99 of each 100 ms. It was not run on disk.
- Flat out is the same cluster for 6 s with no faults, no readers, no retiring, and six writes in flight for each writer. It was not measured on the machine that ran the searches.
  On disk it gave 750 and 719 MB/s on a machine with a busy host (commit 530ef90), and 1,043 on another (b6a3944), so 705 is anything from 68 to 98% of it.
  On tmpfs it gave 2,887 on the second machine, which is less than that machine carried at a fixed rate, and 3,438 at b6a3944.
- **The disk's own speed varies fourfold**, so the figures on disk describe this disk's slow spells as much as the cluster. After the searches, fio wrote a mean of 969 MB/s for 60 s, with the options
  of `scripts/side-by-side`. In steps of 2 s, it wrote 1537, 1499, 1785, 1831, 1521, 705, 466, 438, 455, 472, 533, 845, 749, 730, 1204, 747, 642, 512, 909, 1475, 1552, 1700, 1911, 1317, 527, 460, 484,
  552, 724 and 921 MB/s. Three copies of 622 MB/s are more than that mean, so fio with these options does not find the disk's limit.

## Reading while writing

A reader asks the holder that owes it least, and draws lots between equals, so readers need not know of each other. In `workloads/hot-reads.toml` four readers take a quarter of the ingest rate, nearly all
from one chunk of 4 MB. These are single runs of 10 s on tmpfs, on a busy machine, except the last.

| | Ingest and reads, MB/s | Frames lost | Write p99, ms | |
|---|---|---|---|---|
| Relay | 400 and 100 | 0 of 1,000 | 248 | The three busiest servers served 36, 34 and 30% of their 217 reads (`chunkcast_served_bytes_total`) |
| Multicast | 400 and 100 | 0 of 1,000 | 22 | |
| Multicast, two writers | 800 and 200 | 0 of 2,000 | 34 | |
| `shift.toml` for 12 s, multicast, no faults, Zipf readers | 1,480 and about 370 | 0 of 5,401 | 152 | With one read a second, p99 was 43 ms |
| `larkspur.toml`, simulated for 4 s, with 64 readers of any chunk | 40,000 and 10,000 | 0 of 40,000 | 33 | |

Reads have not been tried at the highest rate that a real machine holds.

## Against commit fcad07b and Ceph's own client

Commit 530ef90 ran in turn with fcad07b and with Ceph's `rados bench`, on one virtual machine with 32 EPYC cores and no AVX-512. **Its host was busy**: the same binary's goodput varied by a factor
of 1.7, and the cores waited longest for the host during the first round of 530ef90. Only two of the three intended pairs finished. Slashes separate runs, in order, and every run that reported is shown. None of them had a violation.

The workload is flat-out.toml on multicast, for 4 s on tmpfs and 3 s on disk. Ceph ran for 5 s, on OSD files that were written out first on the disk.

| | fcad07b | 530ef90 | Ceph | Aim | |
|---|---|---|---|---|---|
| tmpfs, `--transport wide`, MB/s | 1581 / 1008 / 1676 | 1040 / 1690 | 960 / 955 | 2.5 times Ceph's | **missed**: 1.1 and 1.8 times |
| tmpfs, default transport, MB/s | 2265 / 1791 / 1739 | 1671 / 2036 | | within 3% of wide, or better | met |
| tmpfs, peak-with-faults.toml, MB/s | 1805 | 1603 | | 1.5 times fcad07b | **missed**: 0.9 times |
| The same, longest wait, ms | 192 | 709 | | | |
| Disk, wide, MB/s | 731 / 607 | 622 / 696 | 477 / 467 | no worse than fcad07b | level, within the noise |
| Disk, wide, p99 ms | 143 / 173 | 194 / 161 | | no worse than fcad07b | **missed** in one pair of two |
| Disk, wide, CPU s/GB | 9.55 / 9.45 | 9.53 / 10.18 | 11.37 / 10.67 | 0.45 of Ceph's | **missed**: 0.84 and 0.95 |
| Disk, one write at a time, median ms | 19.8 / 17.9 | 17.1 / 17.8 | 26.9 / 29.5 (means) | half of Ceph's | **missed**: 0.64 and 0.60 |

**These runs show no gain over fcad07b with four writers**, and are too noisy to rule out a small gain or loss. Three more runs of peak-with-faults.toml, two of fcad07b and one of 530ef90, were ended by a limit of 50 s
on the command, after their load and before their report.

**On a quiet machine with 32 Xeon cores and AVX-512, there is a clear gain.** Commit fefcfb5 ran in turn with fcad07b, for 10 GB each, on warmed tmpfs with `--transport wide`. Ceph ran twice right afterwards, for 5 s.

| | fcad07b | fefcfb5 | Ceph |
|---|---|---|---|
| MB/s | 2225 / 2086 / 2292 | 3796 / 3509 / 3627 | 1852 / 2054 |
| p99, ms | 44 / 45 / 39 | 27 / 29 / 32 | |
| CPU s/GB | 6.9 / 7.3 / 7.0 | 6.3 / 7.1 / 6.8 | 9.8 / 9.7 |

That is 1.68 times fcad07b in the median pair and 1.58 in the worst. It is 1.9 times Ceph, so the aim of 2.5 is **missed** here too. Up to 0.25 s/GB of the CPU saved is the load generator's.
Two runs of peak-with-faults.toml on each commit were again ended by a limit, of 45 s, before their reports. [The journal](../decisions/receive-path.md#what-bounds-it-now) says where the time goes.

The sections below are older.

## Side by side with Ceph

Six servers on one machine, real multicast over a Linux bridge, three copies, chunks of 4 MiB, 16 in flight
([flat-out.toml](../../workloads/flat-out.toml)). Keys, checksums and fsyncs are on. Ceph RADOS 16.2 has six OSDs and no
authentication or encryption.

```sh
cargo build --release
sudo GB=3 scripts/side-by-side /var/tmp limit wide default single -- --set warmup_s=0.5 --set duration_s=3
sudo GB=7 scripts/side-by-side /dev/shm limit wide default jumbo standard -- --set duration_s=2.5
```

For the baseline, set `CHUNKCAST` to a build of commit 87caa5b. Ceph had 4 s of `write_full` calls from librados, on OSD
files of 3 GiB that were written out first on the disk. `rados bench -b 4M -t 16` makes the same load.

The machine was an otherwise idle virtual one: 32 EPYC cores **without AVX-512**, and one virtual disk with ext4. "Now" is commit
0f35d5c. Slashes separate runs, and every run is shown. The runs are short, and the baseline ran once. fio, and the last
two of our runs on disk, had a second machine of the same kind.

| On disk | Baseline | Now | Ceph | Aim | |
|---|---|---|---|---|---|
| MB/s, `--transport wide` | 463 | **913 / 1040 / 981** | 587 / 185 | Ceph's, and 85% of a third of fio's 1618 / 1698 | met |
| MB/s, default transport | | 849 / 891 / 1008 | | no slower | 6% lower on average |
| p99, ms | 200 | **116 / 94 / 108** | 164 / 546 | Ceph's | met |
| Disk bytes, and writer bytes, per byte | 3.01, 1.01 | 3.01, 1.01 | | 3.3, 1.05 | met |
| CPU s/GB, writers and servers | 10.4 | 7.1 / 7.2 / 6.6 | 9.8 / 11.0 | half of Ceph's | **missed** |
| One write at a time, median ms | 24.0 | 15.7 / 17.5 / 17.5 | 21.8 / 26.6 | half of Ceph's | **missed** |
| Verified read-back, MB/s | 1474 | **2528 / 2457 / 2521** | 2009 / 1527 | Ceph's | met |
| Largest server, MiB | 81 | 83 | | 512 | met |

| On tmpfs | Baseline | Now | Ceph | Aim | |
|---|---|---|---|---|---|
| MB/s, `--transport wide` | 1393 | 2002 / 2038 / 1840 | 1085 / 1016 | 3 times Ceph's | **missed**: 1.9 times |
| MB/s, default transport | | 2324 / 1929 / 2315 | | no slower | 12% higher on average |
| CPU s/GB | 11.3 | 9.1 / 9.4 / 9.7 | 11.9 / 12.5 | | |
| One writer process, MTU 9000, MB/s | 970 | 998 / 1040 / 1054 | | 1250 | **missed** |
| The same, MTU 1500 | | 967 / 926 / 900 | | 1250 | **missed** |
| Verified read-back, MB/s | 1832 | 2910 / 2816 / 2415 | 2876 / 2692 | Ceph's | level |

- We do not know why Ceph's second run on disk was so slow. Judge by its first.
- We write more than a third of fio's figure, so that is not the disk's limit. Our buffers are in huge pages and fio's are not.
  The device takes 254 pieces of memory in a request, which is probably why.
- Our read-back uses four clients with 64 reads in flight. Ceph's used one with 16.
- At MTU 1500 headers bring the writer's bytes to 1.06 a byte.
- CPU and waits include making each chunk's bytes: 0.2 s/GB, or about 0.9 ms a chunk. Ceph's client sent the same buffers again.
- Six idle servers used 0.06 cores together, over 5 s on a busy machine.
- On a newer processor (AVX-512) that other work kept at a load of 70 to 85, tmpfs gave 1549 MB/s wide, 1530 by default, and 906 and 674
  from one writer. That processor has not been measured while quiet.

## On a newer processor

The same commands at commit 7a00d61, on another idle virtual machine with 32 EPYC cores, **with AVX-512** and a slower disk. Ceph ran once on each, straight after us.

| | chunkcast | Ceph | Aim |
|---|---|---|---|
| Disk, MB/s | 636 / 663 / 644 | 382 | met |
| Disk, p99 ms | 142 / 176 / 148 | 233 | met |
| Disk, CPU s/GB | 6.1 / 5.8 / 6.0 | 9.8 | **missed**: 0.6 of Ceph's |
| Disk, one write, median ms | 16.6 / 17.4 / 16.6 | not run | **missed**, by Ceph's 22 to 27 above |
| Disk, read-back MB/s | 2848 / 2814 / 3075 | 1381 | met |
| tmpfs, MB/s, `wide` | 3084 / 3059 / 2883 | 1018 | 3.0 / 3.0 / 2.8 times: at the aim, not safely above |
| tmpfs, MB/s, default | 2838 / 2891 / 2953 | | 4% lower on average |
| tmpfs, read-back MB/s | 4219 / 3806 / 3998 | 3934 | level |
| One writer, MTU 9000, MB/s | 1412 / 1507 / 1591 | | met |
| One writer, MTU 1500, MB/s | 979 / 990 / 898 | | **missed** |

## What bounds the misses

**CPU.** A profile on disk at 968 MB/s, in CPU s/GB:

| Work | Times for each byte | CPU s/GB |
|---|---|---|
| BLAKE3, at the writer and three keepers | 4 | 1.75 |
| Copying out of the socket, then into the chunk | 6 and 6 | 1.03 and 0.59 |
| The writer's network thread, which also runs the bridge | 1 | 1.17 |
| Seals at the servers | 6 | 0.26 |
| The rest of the servers' network threads | 6 | 1.13 |
| Voters | | 0.44 |
| Making the bytes, the store's writes, its journal | | 0.6 |

Half of the servers' network work, 1.5 s/GB, is for the three spares. Hashing alone is over a third of the aim on this processor.

**tmpfs.** Six wide, every server's one network thread takes every byte. In the last profile on tmpfs, at 1.6 GB/s, those threads were 93% busy.
The default transport notices, and sends to three.

**One writer.** In the runs above, its one network thread was saturated. It now sends from up to four more. With six servers, one writer process reached
2413 / 2338 / 2287 MB/s at MTU 9000, as much as four writers, and 1983 / 1949 / 1784 at MTU 1500. Commit fcad07b, in turn with it, gave 1356 / 1476 / 1211 and 1188 / 1063 / 987.
A writer with a rate limit still has one thread. [The journal](../decisions/sending-lanes.md) has the rest.

**One write at a time.** The steps follow one another: making and hashing (2.6 ms), sending (4), hashing again (1.8), and three writes to
one shared disk (4), then the journal, the log and the note. These are arithmetic from the rates above. Hashing and writing while the chunk still arrives would overlap them.

## What the gains cost

| Gain | Cost |
|---|---|
| Time in the hosts is no longer taken for congestion | A kernel timestamp on each packet. Only credit holds writers back from a slow process. |
| Huge pages for chunks | A new buffer may wait for the kernel to compact memory. |
| Readers use their buffers again | Up to 32 MiB stay with each process that has read. |
| Narrowing when servers' processors are the bottleneck | Narrowed transfers have no spares, just as when ports are full. |
| AEGIS seals | A second cryptographic library, in C, and an algorithm that is not FIPS-approved. |

[The journal](../decisions/ingest-bottlenecks.md) has the steps and the wrong guesses.
