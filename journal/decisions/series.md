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

- **A minority refused frames too late**, on 2 of 300 simulated seeds. The first guess was that packs which wait for each other are refused one by one. That was true and is mended, but was not the cause: a retry reads the earlier pack, and a read does without a majority for over 3 s. The writer now asks the voters while it reads. A later seed showed that an early `busy` must be shared like any other refusal.
- **A destroyed pack can hide later ones**, on 2 of 300 seeds, both with three disks wiped at once. A reader must know that no earlier link has the frame, and a pack that was sent ahead cannot vouch for that. The answer is `unavailable`, also to a retry of a frame of that pack. The checker allows both, and [the guide](../../docs/guide/series.md#limits) says so.
- Of 14 faults planted in the cores and the format, the tests caught 12 at first. They now catch the other two.

## Measured

Frames have 4,096 bytes, on real multicast and tmpfs, with 12 servers on 32 virtual EPYC cores.
`workloads/series.toml` kills a server and the leader. These are single runs of 5 s at 94a770d6. Every frame was stored in the end, and no promise was broken.

| Offered a second | Acknowledged a second | Lost (over 2 s late) | p99, ms | Records in all | CPU s/GB | Cores busy |
|---|---|---|---|---|---|---|
| 600,000 | all | 0 | 470 | 5,889 | 10.8 | 26.6 |
| 800,000 | 538,000 | 1.0 of 4 million | 2,717 | 8,005 | 11.9 | 26.6 |
| 1,000,000 | 592,000 | 2.5 of 5 million | 3,746 | 9,967 | 11.3 | 27.1 |

**A million is missed.** The processors waited 29 to 78 s for their host during each run and its checks. An earlier run at 3dedf4f6, in which they waited 267 s, acknowledged only 121,000 a second.

| Calm and flat out, at 3dedf4f6 | Frames a second | |
|---|---|---|
| One Rust writer (`series_speed`) | 597,000 and 595,000 | 309,000 in the disturbed run |
| One Python writer, in blocks (`python/bench/series.py`) | 558,000 twice | 469,000 in the disturbed run |
| One follower | 272,000 and 277,000 | It verifies on one thread |

A million frames are 4.1 GB/s, and those cores keep about 3.3 GB/s of plain 4 MB chunks. The cores are nearly full, and the profile is led by work on bytes: the keepers' hashing 13%, the copy into tmpfs 8%, the writers' hashing 4% and their copy into packs 3%.
But plain chunks cost only about 7 s/GB on six calm servers. How much of the difference is due to the faults, the backlog, the load's own calls or packs was not separated.
On three shared Zen 5 cores, a series cost 6.9 to 12.9 CPU s/GB in 8 runs, and plain chunks 5.6 to 8.2 in 6. The profile did not explain the difference, and the noise is as large.

| A read at random, on those three cores; one run each | Lone chunk, µs | A pack's first frame | A later one |
|---|---|---|---|
| One at a time, asking for retirement with each range | 848 | 2.9 times that | 1.0 |
| One at a time, asking once | 698 | 1.9 | 0.8 |
| 64 at once, asking with each range | 44 | 3.7 | 1.5 |
| 64 at once, asking once | 37 | 3.4 | 1.6 |

A first read has two ranges, and a holder hashes 64 KiB or more for each. The index of a full pack could be inferred from its size, but then a foreign chunk of that size would pass for frames.

## Where a frame's cost goes

Profiled on 32 Zen 3 cores at a million frames a second offered, one run each.

| | MB/s | CPU s/GB | Longest stall, ms |
|---|---|---|---|
| Plain chunks of 4 MB, with the faults, as the machine's first load | 1,012 | 29.7 | 231 |
| The series, with the faults, next | 2,388 | 16.8 | 161 |
| Plain chunks again | 3,611 | 9.4 | 44 |
| The series, calm | 3,056 | 9.8 | 87 |

- **The first touch of a virtual machine's memory can cost more than all else.** The first two rows filled tmpfs with pages that the host had yet to supply. The figures above may suffer from it too. Fill and empty tmpfs first.
- **Plain chunks missed the 4,096 MB/s too.** The servers' hashing and writing to tmpfs took 43% of the cores.
- **The faults are not the bound.** At 60,000 frames a second on four cores, the longest stall was 129 and 165 ms.

On Zen 5, the thread that puts a frame spends 1.8 µs on it, or 0.44 s/GB. About 0.3 µs are the series' copy, lock and index. The rest is the laboratory's making, naming and recording of the frame, and page faults.
A frame has no allocation, future or wake-up of its own. What cost more was the number of packs:

| Change | Gain alone |
|---|---|
| A pack may have 6 MB. With no shape given, a block of 1,024 frames had made a pack of 976 and one of 48, and the large one outgrew a buffer sized by the small | Half the records: 1,000 for a million frames |
| The pack being filled does not count against the writer's memory. At that bound, a pack left with its first frame | One pack for a block in the model. Not timed |
| The laboratory records a frame with no allocation and no tree | Not timed alone |
| Servers take an idle buffer of up to twice the size, since they spent 3% on page faults | Withdrawn: the pool then outgrew its bound |

With those changes and others, at 3b06448a, `series.toml` gave these runs with its faults, after tmpfs had been filled and emptied. No promise was broken.

| Offered a second | Acknowledged a second | Lost (over 2 s late) | p99, ms | Longest stall, ms | CPU s/GB | Waited for the host, s |
|---|---|---|---|---|---|---|
| 1,000,000 | 608,000 | 2.3 of 5 million | 3,358 | 145 | 9.3 | 66 |
| 1,000,000 | 769,000 | 41,401 | 1,998 | 111 | 8.3 | 15 |
| 850,000 | **825,000** | 0 | 720 | 114 | 8.2 | 3 |

Each made about 1,000 records a second or fewer. **A million is still missed**: at 8.2 s/GB it needs 34 cores.

## The first read of a pack

For frames of one size, a reader now asks for the last 60 bytes of a pack, and for the 8 kB that an index can have only if those are not enough. On four cores, in two runs, a first frame then cost
1.7 and 1.8 lone chunks one at a time, and 2.5 and 2.7 with 64 at once. A later frame costs 1.4 and 1.6.
**Twice is missed under load**, since the read still makes three requests where a lone chunk makes two. One request for both ranges would need a proof for two slices, and was not built.

## Fresh pages under a backlog

One profile at 961c9766: one writer offered 125,000 frames a second to six servers for 3 s, all on four Zen 5 cores. They fell a second behind, at 407 MB/s and 8.1 CPU s/GB.
Counting only samples during the load, **clearing new pages took 19% of all**: 8.7% in the thread that puts frames, and 10.3% in the servers' receiving. The keepers' hashing took 5%.
In the putting thread it was 62%, where the series' lock, copy and index were 10%. The likely cause is that each pack of a growing backlog needs a new buffer at both ends, so falling behind makes a frame dearer.
Touching a writer's buffers before its first frame was not tried.

## Three ways to spare a pack

`series.toml` with no faults, on 32 Zen 3 cores, in turn. Each figure is the GB committed in the first 4 s, of 16.4 offered. About 27 cores were busy.

| Each alone | GB | Kept |
|---|---|---|
| As it was | 12.4 / 12.3 / 12.5 | |
| Streaming stores into the pack | 12.4 / 11.9 / 12.9 | No: within the noise |
| Writers keep 2 GiB of idle buffers, and servers 512 MiB | 12.8 / 12.8 / 13.2 | No: eight times the idle memory for 4% |
| A pack stays open for 40 ms | 12.5 / 12.9 / 13.7 | No: a frame may wait only 20 |
| On another machine, at a76445d9 | 12.1 / 12.2 | |
| There, a pack gets 5 ms more if its pace then completes the block | 12.6 / 13.0 | Yes |

A host fills a block in 8 ms, so a short stall splits it in two packs. The likely cost is a second record, and an odd size that misses the servers' idle buffers. The last row has only two runs.

## All the targets on 32 cores

These are two runs on Zen 3 cores, with three copies on tmpfs. The build was a76445d9 **with the 5 ms above**, and with fewer reads in `scripts/series-speed`.

| | Target | Measured |
|---|---|---|
| `series.toml`, a million offered a second | All, none lost | **806,000 / 799,000**, at 8.4 / 8.3 CPU s/GB. None was lost, from 1,100 records a second |
| One writer in Rust, frames a second | | 584,000 / 595,000 |
| In C++; in Python | 90%; 50% of that | 102 / 99%; 89 / 90% |
| A pack's first frame, in lone chunks: one at a time; 64 at once | 2 | 1.4 / 1.4; **2.3 / 2.2** |
| A later frame, likewise | 2 | 0.8 / 0.8; 1.3 / 1.3 |
| The first 4 kB read of a 4 MB chunk: one at a time; 32 at once | 2 | 0.7 / 1.1; 0.9 / 1.0 |
| Dask; xarray, frames of 16 kB a second | 20,000 | 47,500 / 52,500; 42,900 / 44,700 |
| `put` of a folder of 16 kB files, a second | Half of Rust | 25,800 / 27,700, where Rust with 256 in flight has 13,300 / 12,900 |
| A group of eight workers, frames of 4 kB a second | 100,000 | 351,000 / 339,000 |
| From acknowledgement to a follower: median; p99, ms | 3 | 0.9 / 1.2; 2.3 / 2.4 |

**A million is missed.** No frame was lost only because the load ends after 5 s: the longest waits were 1.85 and 1.96 s, of 2 allowed. On 28 busy cores a million allows 6.8 s/GB, and plain chunks take 7.3.
The row for `put` flatters it, since that Rust client is likely held back by its window. With 8,000 writes in flight, one writer reaches 101,000 a second.

On a machine whose cores waited 450 s for their host, a build without the 5 ms carried 336,000 frames a second and lost four in five. It also gave `put` 62% of Rust, and the group 145,000.

The commands are `scripts/series-speed`, and `scripts/interfaces --no-discard --large 0 --small 20000 --kinds put dask xarray series`.

## The rules in detail, as of 0.3.0

### Writing

A pack is sealed when its writer has put the whole block, at 6 MB, or after 10 ms. It gets 5 ms more if, at its pace, that completes the block. Then it walks the chain from link 0 (`core/chain.rs`):

| The link | The pack |
|---|---|
| may be free | is put there, joined with those that have waited for this link, up to 16 MiB. On `conflict`, the writer lists the chain |
| is being put by the same writer | waits |
| has none of its frames | goes on |
| may have some | reads that link. Frames with other bytes get `conflict`. Those with the same are acknowledged once that link has been put again, which takes three live holders. The rest go on in a pack of their own |

If that read is slow or fails, the writer joins the frames that wait for the link. Should they have the digest in its record, they stand in for the read, and putting them mends a rotten pack (`core/chain/rebuilding.rs`).

Nothing is put beyond a name that may be free, so a refusal is final. Writers of 0.2.0 could leave packs beyond a gap. No reader sees those, and they take effect if a later writer fills the gap.

### After `recover`

A pack that loses its copies and its record would leave such a gap too. While its run is [doubtful](../../docs/internals/placement.md#after-a-recovery), its name is not free, so the frames behind it are `unavailable` and no writer passes it.
Before `recover --adopt` or `--reopen` gives the pack up, it makes each free name before a known pack an empty chunk, which is a link with no frames (`admin/src/deciding.rs`). It does so unasked in a run that is not doubtful, and never in one that is archived.
From then on, `get` of a frame that this chain lacks says `unavailable`, never `not-found`, until the frame is put again.

A pack that returns with a server before that takes its place, and one that returns later does not. An eviction to an older archive can still bring a link back, so a reader lists such a chain anew before it calls a frame missing.

The last links of a chain can be given up without trace. So readers and writers forget what they know of chains when their client turns to another log.
