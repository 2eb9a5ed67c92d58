# After the worst cases: the shift, the national laboratory, and unseen seeds

**Result.** On real processes the main number **has not risen, and may have fallen by one step of 5%**: 4,020 MB/s, against 4,234 for 3e015efd.
In the simulator, the national laboratory's 400 GB/s are carried in all four runs, but one of them loses 7 frames. No run below broke a promise.

## The shift on tmpfs

5f0bbe4b and 3e015efd took three turns each, 3e015efd first, on a fresh virtual machine with 32 Zen 3 cores and 128 GiB. Its host had other tenants.
Both were built [as last time](after-the-transport.md#method), with no LTO. Each turn filled 98 GiB of tmpfs and emptied it, and then ran this at three rates:

```sh
chunkcast bench workloads/shift.toml --stop-at-loss --fabric multicast --dir /dev/shm --set cluster.disk_gb=5.5 --set writers.chunks_per_s=RATE --json
```

The rates are a binary search from 1,245, in steps of 5%. Rows are in the order run, and the highest rate that held is bold. A run that ended early has only its first seconds' figures.
The last column is how long the machine's cores waited for the host's in that turn, in all.

| Turn | Commit | Chunks a second | Frames lost | MB/s | CPU s/GB | Median; p99; longest wait, ms | Host's delay, s |
|---|---|---|---|---|---|---|---|
| 1 | 3e015efd | 1,245 | 18, ended at 6.6 s | 3,515 | 7.66 | 1,197; 1,984; 2,184 | 335 |
| | | 1,130 | 0 | 3,841 | 6.62 | 82; 800; 1,222 | |
| | | **1,186** | 0 | **4,039** | 6.58 | 71; 1,194; 1,553 | |
| | 5f0bbe4b | 1,245 | 2, ended at 4.6 s | 4,094 | 7.83 | 300; 1,021; 1,027 | 45 |
| | | 1,130 | 0 | 3,823 | 6.84 | 24; 181; 635 | |
| | | **1,186** | 0 | **4,023** | 6.67 | 36; 572; 1,280 | |
| 2 | 3e015efd | **1,245** | 0 | **4,234** | 6.52 | 79; 1,093; 1,528 | 40 |
| | | 1,373 | 135, ended at 5.2 s | 3,629 | 7.76 | 1,284; 2,021; 2,115 | |
| | | 1,308 | 1, ended at 21.1 s | 4,396 | 6.70 | 531; 1,481; 2,199 | |
| | 5f0bbe4b | 1,245 | 3, ended at 9.5 s | 4,140 | 7.27 | 227; 1,833; 2,041 | 3 |
| | | 1,130 | 0 | 3,808 | 7.12 | 47; 161; 435 | |
| | | **1,186** | 0 | **4,020** | 6.94 | 62; 575; 1,395 | |
| 3 | 3e015efd | 1,245 | 0 | 4,231 | 6.70 | 115; 1,257; 1,893 | 13 |
| | | 1,373 | 2, ended at 6.6 s | 3,892 | 7.51 | 1,286; 1,819; 2,032 | |
| | | **1,308** | 0 | **4,432** | 6.52 | 272; 1,460; 1,908 | |
| | 5f0bbe4b | 1,245 | 1, ended at 5.6 s | 4,010 | 7.70 | 364; 1,659; 1,706 | 51 |
| | | 1,130 | 0 | 3,821 | 6.96 | 32; 198; 704 | |
| | | **1,186** | 0 | **4,019** | 6.85 | 85; 1,273; 1,698 | |

**The loss is likely, though the ranges touch.** 3e015efd held only 1,186 in the one turn that met untouched memory and a busy host. In the other two it held one and two steps more than 5f0bbe4b.

- **The machine is full:** 28 to 29 of its 32 cores were busy when 5f0bbe4b failed. In the runs that held, it spent 6.67 to 7.12 CPU s/GB, and 3e015efd 6.52 to 6.70. The medians differ by 5%, which is one step.
- **Faults did not set its limit.** All three of its failures came before the first fault, at 10 s.
- **Those failures may be stragglers.** Its median wait was then 0.2 to 0.4 s, where 3e015efd failed at 0.5 to 1.3 s. In two of them no acknowledged write had waited 2 s, so the lost frames were never acknowledged before the load ended. No cause was looked for.
- **Below the limit its waits are shorter:** at 1,130 the p99 is 161 to 198 ms, against 800. But 3e015efd ran that rate only in its bad turn.

## The national laboratory: where the time goes

These are a build of 7e4fdd75 on seed 5041, which nobody had run, once each. 163,495 frames, or 600 GB, fall due within 1.5 s at 250 writers, beside 300 readers.
A rack of the 96 servers loses power at 0.5 s, and the leader at 1.0 s. A frame is lost after 0.5 s. The Zen 3's costs are the default. The Zen 5's were fitted to older code.

```sh
CHUNKCAST_LOG=bottlenecks=info chunkcast bench national-lab.toml --fabric sim --set seed=5041 --json --history h.jsonl \
    [--set fabric.multicast=false] [--costs lab/sim/costs/zen5.toml]
```

| | Zen 3, multicast | Zen 3, none | Zen 5, multicast | Zen 5, none |
|---|---|---|---|---|
| **The limit,** [counted as before](where-the-time-goes.md#how-the-limits-were-counted), s | 1.5 | 1.5 | 1.5 | 1.5 |
| **It took,** until the last writer had finished, s | **1.68** | **1.61** | **1.54** | **1.54** |
| Half the writers had finished; 90% had, s | 1.52; 1.52 | 1.52; 1.53 | 1.52; 1.52 | 1.53; 1.53 |
| The long tail, ms | 157 | 79 | 16 | 5 |
| **Frames lost** | **7** | 0 | 0 | 0 |
| One write: the typical; the slowest 1%; the longest, ms | 34; 256; 505 | 34; 150; 389 | 30; 119; 311 | 30; 199; 348 |
| The fastest writer's typical write, ms | 240 | 97 | 49 | 35 |
| Its event loop computed, s | 1.45 | 1.45 | 1.09 | 1.12 |
| Its writes were held by its own link or threads; by the servers' windows; by disks, s | 1.11; 0.36; 0.17 | 0.81; 0.50; 0.11 | 0.47; 0.11; 0.13 | 0.10; 0.03; 0.08 |
| The same for the mean writer, ms | 6; 85; 88 | 3; 10; 7 | 3; 20; 39 | 1; 4; 3 |
| The median event loop computed: a writer's; a server's; a voter's, s | 0.54; 1.47; 1.31 | 0.50; 1.43; 1.31 | 0.40; 1.31; 1.24 | 0.38; 1.32; 1.22 |
| Packets dropped by sockets | 18,731 | 60,173 | 2,967 | 2,162 |
| Bytes sent a byte | 1.03 | 1.03 | 1.03 | 1.03 |
| GB/s after the first 0.2 s, which includes catching up | 428 | 398 | 410 | 397 |

The loops' times cover the whole run and the cluster's start, and not just the time up to the 90%. The log held no writer back. Datagrams in and out take about 60% of a server's loop.
The disks' own busy time was not measured. [At 3e015efd](where-the-time-goes.md#the-table), with other costs, the job took over 3.5 s and lost 55% of its frames.

**Why the last was last: more work.** With the Zen 3's costs it is the fastest writer, which offers 19 GB/s. Its event loop is nearly full, and 43% of that is reading datagrams, which are the servers' statuses.
The next writer ends by 1.54 s. With the Zen 5's costs no writer stands out.

**What lost the 7 frames.** The run with multicast starts slowly: 91 and 170 GB/s in its first two tenths of a second, against 253 and 405 with none. We did not find out why.
The cluster has caught up by 0.4 s, but the fastest writer has no time to spare, and stays about 0.24 s behind to the end. All seven frames are its own, with the same three holders.
They were due at 0.79 s, called at 0.91 s, and acknowledged at 1.30 s, after the leader's loss. That is at most 5 ms too late.

**Faults.** In each run, the worse of the two faults cuts one tenth of a second to between 34 and 67 GB/s. The next tenth makes most of it up.

## The campus and Larkspur

These are the same build and seed, with the Zen 3's costs, once each.

| | GB/s | Frames lost | Median; p99; longest wait, ms | Bytes sent a byte |
|---|---|---|---|---|
| `campus.toml`: 120 servers, while a rack and the leader fail | 199.5 | 0 | 20; 80; 159 | 1.02 |
| `larkspur.toml`: 600 servers | 40.0 | 0 | 20; 31; 46 | 1.01 |

## Drawn cases

`scripts/draw-cases --family FAMILY --seed 5041 --count 40` ran with the same build and the Zen 3's costs. Nobody had run those seeds, and every case finished.
[The last measurement](after-the-transport.md#drawn-cases-simulated) had other seeds and costs, so a difference from it shows little.

| Congestion, 40 cases | Multicast | `--set fabric.multicast=false` | 3e015efd, with multicast and its own costs |
|---|---|---|---|
| Mean share of the ceiling | 93.4% | 90.7% | 82.2% |
| Tenth percentile | 86.1% | 80.8% | 62.2% |
| Cases 5048, 5065, 5069 and 5070 | 77, 78, **67** and 76% | **38**, 72, 45 and 61% | **38**, 58, 39 and 50% |
| Longest wait, in case 5046, s | 3.05 | 2.96 | 4.17 |

Those four are today's only cases under 80%, and chains make each of them worse. No cause was looked for. The worst case of each column is bold.
These runs lack e28c9297, a small change to chains. The comparison with 3e015efd mixes changes of the product and of the model. Cases 5045 and 5058 are three points lower than there.

| Facility, 40 cases | |
|---|---|
| Cases that lose no frame | 38 |
| Frames lost | 12 of 8,814 (5051), and 15 of 1,165 (5069) |
| p99 over the floor: median; ninetieth percentile; worst | 1.8; 6.2; 16.0 (5069) |

Both cases that lose frames have pulses, readers, and a server whose link falls to 2%.
In 5051 they are two batches of one writer, called 40 ms after the link slowed and acknowledged 0.61 and 0.64 s later, against a buffer of 0.58.
Writers were held mostly by the servers' windows, and no event loop is full. The first batch ended on the slow server.

**In 5069, 14 writes of 22 MB were still open when the run ended,** 1.7 to 1.9 s after their calls. Two links and two disks of its 24 servers are slow, and no event loop is full.
At that link's 62 MB/s one such chunk takes 0.35 s. So they may have queued at a slow server where a spare should have taken over, but that was not verified.
