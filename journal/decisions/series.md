# Series: frames in chains of packs

A chunk costs the cluster about 170 µs whatever its size, so a million frames a second would take 170 cores. A prototype packed frames above the log:
a block of frames is a chain of chunks, and the first that has a frame decides it. The rule is kept. [The format](../../docs/internals/series.md) differs from the prototype's in four ways.

| The prototype | Its cost | Now |
|---|---|---|
| A link is put only when all earlier ones are known | A frame waits for the last pack's acknowledgement, 300 ms with a frozen leader | Packs are sent ahead. Only acknowledgements wait, and a chain ends at its first gap |
| A reader opens each link in turn | At 1,000 frames a second a chain has 100 links | A pack's size tells its highest slot, so one listing and one index find a frame |
| Blocks are consecutive numbers | Hosts that take turns contend for every link | The description says who has which turn, and each has its own blocks |
| A header before each frame | A frame cannot be found without the whole pack | An index at the end, in runs: 8 bytes for a pack of equal frames |

## Designs that were argued down, not built

- **A directory of the whole chain in each pack.** It also finds a frame in two reads. But a reader would trust the last link about the earlier ones, so a faulty writer could change a frame that was already read.
- **Packs named by their first frame.** Two writers with different batches then take different names, and nothing orders them.
- **The highest slot in the name.** The same: rivals for a link must agree on its name. The size is the only other field of a record that a writer chooses. Its padding is about 500 bytes a pack.
- **An end that refuses later frames.** No put of one chunk can exclude a put of another, so it would hold only without races. That needs a command of the log.

## What the tests found

- **A minority refused frames too late**, on 2 of 300 simulated seeds. The first guess was that packs which wait for each other are refused one by one. That was true and is mended, but was not the cause: a retry reads the earlier pack, and a read does without a majority for over 3 s. The writer now asks the voters while it reads.
- **A destroyed pack can hide later ones**, on 2 of 300 seeds, both with three disks wiped at once. A reader must know that no earlier link has the frame, and a pack that was sent ahead cannot vouch for that. The answer is `unavailable`. The checker allows it, and [the guide](../../docs/guide/series.md#limits) says so.
- Of 14 faults planted in the cores and the format, the tests caught 12 at first. They now catch the other two.

## Measured

Frames have 4,096 bytes, on real multicast and tmpfs. The first table is of 3dedf4f6, with 12 servers on 32 Zen 3 cores.

| | Frames a second | |
|---|---|---|
| `workloads/series.toml`: a million offered, with a server and the leader killed | **120,600, and 4.76 of 5 million lost**; no violation | One run, the machine's first. Its processors waited 267 s for their host, against 2 s in later runs, so it may not show the product's bound |
| The same with 114,500 offered, 2 runs | none lost; p99 22 and 41 ms | 780 records a second |
| One Rust writer, flat out and calm (`series_speed`) | 597,000 and 595,000 | 309,000 in the disturbed run |
| One Python writer, in blocks (`python/bench/series.py`) | 558,000 twice | 469,000 in the disturbed run |
| One follower | 272,000 and 277,000 | It verifies on one thread |

A million frames are 4.1 GB/s, and those cores keep about 3.3 GB/s of plain 4 MB chunks. So bytes are now the bound, and not records.
On three shared Zen 5 cores, a series cost 6.9 to 12.9 CPU s/GB in 8 runs, and plain chunks 5.6 to 8.2 in 6. The profile did not explain the difference, and the noise is as large.

| A read at random, on those three cores; one run each | Lone chunk, µs | A pack's first frame | A later one |
|---|---|---|---|
| One at a time, asking for retirement with each range | 848 | 2.9 times that | 1.0 |
| One at a time, asking once | 698 | 1.9 | 0.8 |
| 64 at once, asking with each range | 44 | 3.7 | 1.5 |
| 64 at once, asking once | 37 | 3.4 | 1.6 |

A first read has two ranges, and a holder hashes 64 KiB or more for each. The index of a full pack could be inferred from its size, but then a foreign chunk of that size would pass for frames.
