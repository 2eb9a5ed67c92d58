# What bounds a shift

## The problem

The main number is the highest rate at which `shift.toml` loses no frame. The ceilings had doubled since f7c1d65, and it had not moved from about 900 chunks a second.
The aim is twice f7c1d65 on tmpfs. Nobody had profiled it.

Figures are from four virtual machines with 32 Zen 3 cores, Linux 6.18 and warmed memory, unless a line says otherwise. They differ by up to a tenth, so compare only within a table.
Slashes separate samples.

## The profile

CPU s/GB at 93d5ffc6, from 3 s of `perf` on all cores, once files were being recycled:

| | 900 a second | 950, as two killed servers return | 1,150, too many |
|---|---|---|---|
| BLAKE3, four times | 1.80 | 1.85 | 2.12 |
| The copy into tmpfs, three times | 0.52 | 0.51 | 0.77 |
| The store's other work, mostly the kernel's for each page | 0.89 | 0.83 | 0.73 |
| Servers: copies from the socket and to memory | 0.75 | 0.69 | 0.80 |
| Servers: MACs, turns and all else | 1.48 | 1.35 | 1.14 |
| Writers: lanes, the bridge and the loop | 1.31 | 1.30 | 1.39 |
| Voters | 0.75 | 0.70 | 0.55 |
| Readers | 0.16 | 0.15 | 0.16 |
| The laboratory: making the bytes, and its threads | 0.26 | 0.26 | 0.31 |
| **All** | **7.9** | **7.6** | **8.0** |
| Idle cores | 8 | 8 | 4 |

**The machine is full, and the faults add nothing.** 950 a second held for 46 s with all four. No lock shows. Two things end a run:

- Its steady rate, of 3.6 GB/s here.
- Its start. No file can be recycled for 4.3 s, and new pages of tmpfs cost 1.0 to 1.3 s/GB more. So a backlog grows, and all of it fell on the busiest writer.

On memory that the virtual machine had never touched, 900 a second took 20.8 s/GB and lost most frames.

## Passes over memory count, and wake-ups do not

A patch, which was not kept, changed one thing every 1.8 s in a running cluster, in random order. The load was the shift as a closed loop, with 12 writes in flight from each writer and no faults.

| Each alone | GB/s | CPU s/GB |
|---|---|---|
| Recycled files are written through mappings | 4.36 / 4.54 / 4.53 | 6.20 |
| By `pwrite`, as before | 4.16 / 4.21 / 4.11 | 6.75 |
| One more streaming copy in each keeper, in steps of 128 KiB | 3.86 / 4.04 / 3.95 | 7.10 |
| The laboratory makes no new bytes | 4.72 / 4.71 / 4.86 | 5.88 |
| A gap of 6 ms between the log's entries | 4.56 / 4.65 / 4.57 | 6.24 |
| Servers turn every 0.6 ms at most; every 1.5 ms | 4.51 / 4.54 / 4.57; 4.52 / 4.45 / 4.47 | 6.15; 6.24 |
| Writers turn every 1 ms at most | 4.55 / 4.64 / 4.46 | 6.16 |
| No writing ahead | 4.39 / 4.51 / 4.50 | 6.18 |
| No sending lanes; no receiving lanes | 4.53 / 4.52 / 4.54; 4.41 / 4.51 / 4.61 | 6.06; 6.04 |
| Grants of 4 MiB | 4.50 / 4.64 / 4.48 | 6.09 |
| `SCHED_BATCH` for bulk threads; nice 10 for the store's | 4.53 / 4.61 / 4.71; 4.56 / 4.74 / 4.69 | 6.05; 6.13 |

**Wrong guess:** that the turns and the voters, with a quarter of the profile, were the place to save. None of those rows is clearly beyond the noise, and none was kept.
The extra copy was a slip of the patch. It showed as 0.3 s/GB, and cost 0.9, since it slowed every other pass. So the memory's bandwidth seems to be short, as well as the cores.

## Mappings, and steps

1e8c86e1 has both. **They gain nothing on a drive**, which takes its bytes by DMA. They make tmpfs a little more like one.

| | GB/s | CPU s/GB |
|---|---|---|
| `pwrite` of whole chunks | 3.85 / 3.94 / 4.05 | 7.15 |
| Hashing and `pwrite` in steps of 256 KiB | 4.04 / 3.98 / 4.09 | 7.03 |
| Whole chunks through a mapping | 4.11 / 4.25 / 4.34 | 6.56 |
| The same in steps of 1 MiB | 4.27 / 4.40 / 4.27 | 6.52 |
| **The same in steps of 256 KiB** | 4.45 / 4.32 / 4.36 | 6.45 |

The three copies now take 0.26 s/GB. A mapping must outlive its segment: on a Zen 5, one fault for each 64 KiB costs 0.10 s/GB, `MADV_POPULATE_READ` 0.28 to 0.36, and `MADV_POPULATE_WRITE` 0.37 to 0.49.

The price is that a server's resident size counts those files, and that it dies of SIGBUS if somebody cuts one short in the very moment of a write.

**Huge pages for new files** were [tried again](what-bounds-durable-ingest.md#huge-pages-on-tmpfs-built-and-removed), with the mappings. The first 4 s carried 3.5 GB/s against 3.75 without.
Where the host takes free memory back, zeroing them took 11 s/GB. They were not kept.

**Receiving straight into the mapping** would save one more pass, or about a tenth. It was not built: no drive could use it, and the event loop would have to reserve segments.

## Who bears a shortfall

The window for disks gives a writer a rate in proportion to its queue. But when processors are short, no disk has a queue. Each writer then sent four transfers and one for each lane, and all got the same rate.
The laboratory also hid all but 256 MiB of a backlog from the client, which takes 2 GiB.

Each row is 12 s at 1,400 chunks a second. A run is retired 2 s after its end, which cuts the longest waits short.

| Handed to the client | Threads that make frames | Sending | Longest wait of each writer, from the busiest, s | Frames lost |
|---|---|---|---|---|
| 256 MiB | 2 | As before | 3.2, 2.2, 1.2, 0.8, 0.7, 0.5, 0.5, 0.6, 0.6 | 2,832 |
| 256 MiB | 4 | A quarter of the queue | 3.1, 1.9, 0.9, 0.5, 0.6, 0.6, 0.4, 0.5, 0.4 | 2,642 |
| 2 GiB | 2 | As before | 3.9, 2.4, 1.1, 0.7, 0.6, 0.5, 0.5, 0.5, 0.5 | 3,530 |
| 2 GiB | 2 | A sixteenth | 2.9, 2.5, 2.2, 1.9, 1.5, 1.3, 0.7, 0.7, 0.6 | 3,411 |
| 2 GiB | 4 | A sixteenth | 2.3, 2.0, 1.8, 1.7, 1.0, 0.6, 0.6, 0.5, 0.6 | 1,417 |
| **2 GiB** | **4** | **An eighth** | 2.2, 1.9, 1.7, 1.6, 1.6, 1.5, 1.4, 1.2, 1.6 | 37 |

So it takes both the product's rule and the laboratory's change, and neither gains alone. The last row also had the disks' window grow a quarter as fast, which was not kept.
The rule as kept acts only while lanes are busy, so that a crowded network gets no more transfers than before.

Readers ask for the latest frames. While writers are behind, most reads are rightly answered `not-found`, which spares the machine up to 2% of its work.

## The number

f7c1d65 and 8863a800 ran in turn on one machine: `shift.toml` with `cluster.disk_gb=5.5`, from a high rate downwards until one held. Each rate ran once, and a run that lost a frame was interrupted.

| Commit | Faults | Chunks a second | Outcome | MB/s | CPU s/GB | Median; p99; longest wait, ms |
|---|---|---|---|---|---|---|
| f7c1d65 | Yes | 1,100 | Held | 3,721 | 7.08 | 34; 739; 1,112 |
| 8863a800 | Yes | 1,450; 1,380 | Lost a frame by 6 s; by 11 s | | | |
| | Yes | **1,315** | **Held** | **4,467** | 6.31 | 109; 1,114; 1,699 |
| | No | 1,450; 1,380 | Lost a frame by 5 s; by 6 s | | | |
| The same on the disk, with `disk_gb=0.6` | Yes | 52 | Held, and no more was tried | 174 | 11.29 | 15; 29; 245 |

**Twice f7c1d65 is missed.** The ratio of the rates that held is 1.2, and that flatters us: f7c1d65 held the first rate tried. By its waits its limit is near 1,150, which would make it 1.15.
It had held less on other machines. The laboratory's change (8796bb55) is part of the gain, since the sender's rule (7589eba0) needs it. With faults the rate is at least 95% of that without.

That is 248 MB/s for each server, and 159 for each of 28 busy cores. Twice 3.7 GB/s on those cores allows 3.8 s/GB. The hashes, MACs and copies alone take 3.1, and making the bytes 0.13.

| `flat-out.toml`, one run each | Commit | MB/s | CPU s/GB | Median; p99, ms |
|---|---|---|---|---|
| tmpfs, where every page is new | f7c1d65 | 2,786 | 8.58 | 24; 33 |
| | 8863a800 | 3,066 | 7.95 | 21; 30 |
| 2.2 GB to the disk, within its allowance for bursts | f7c1d65 | 1,055 | 7.13 | 62; 117 |
| | 8863a800 | 995 | 7.54 | 65; 118 |

So none of this helps `flat-out.toml`. On new pages the machine is full at 3.8 GB/s.

## On a disk, and at part load

CPU s/GB at 961c9766, from one `perf` of each. `disk-burst` is `flat-out.toml` at 1,016 MB/s, for which `bench` gave 7.60, and 7.25 in a second run. So f7c1d65's 7.30 is within our own spread.
The shift had no faults and ran at 174 MB/s, for 11.27.

| | `disk-burst` | The shift at 52 a second |
|---|---|---|
| Keepers: BLAKE3 | 1.23 | 1.10 |
| The store and its journal: all else, with the file system | 0.51 | 1.00 |
| Servers: the two copies and the MACs | 1.57 | 1.25 |
| Servers: turns, wake-ups and new buffers | 1.64 | 2.21 |
| Writers' lanes, and clients' loops | 1.62 | 1.51 |
| Voters and their disks | 0.70 | 2.13 |
| Making the bytes, and clients' BLAKE3 | Not separated | 0.91 |
| Reads: TLS, the disk, and the holder's BLAKE3 | | 1.28 |

The first column's threads also started the cluster and read it back, so its rows for loops and voters are somewhat high.

**Wrong guess:** that the file system's work for each segment counts. It is under a tenth. The shift looks dear at a low rate because its readers go on at their own, and because no two
writes share a turn or an entry of the log: the voters spend 7 ms for each write. `disk-burst` pays for spares, since its machine has idle cores. Nothing here was cut.

## Our own BLAKE3 for AVX2: built, and removed

The commit "hash: try kernels for AVX2" has it, with the program that timed it. These are s/GB for each of 32 threads on the Zen 3, in two runs:

| | From the cache | From memory |
|---|---|---|
| The library | 0.344 / 0.336 | 0.411 / 0.422 |
| One vector | 0.375 / 0.364 | 0.496 / 0.463 |
| With prefetching | 0.409 / 0.392 | 0.409 / 0.397 |
| The same, one G after another | 0.382 / 0.381 | 0.381 / 0.365 |
| Two vectors in that order | 0.609 / 0.583 | 0.584 / 0.587 |

The best gains a tenth from memory and loses as much from the cache. By arithmetic that is 1.5% of a shift, too little for a second kernel. A cluster later [showed 3.6%](a-full-machine.md), and whole shifts nothing.

## Not tried

- **Narrowing sooner on a full machine.** A full shift turned out to [narrow 99.8% already](a-full-machine.md#transfers-are-narrowed-already).
- **Filling spare files while idle** would spare the start its new pages. But the closed loop above stops at 4.5 GB/s on recycled files, and the shift holds 4.47 already. No drive would gain.
