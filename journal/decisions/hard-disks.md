# Hard disks, and many disks in a server

## The problem

Nearly all tuning was on tmpfs. On modelled hard disks beneath real ext4, commit 3e015efd got 30%, 5% and 6% of a disk's 240 MB/s with chunks of 4 MB, 166 kB and 16 kB.
72 disks carried as much as 6, and a server refused more than 16. The aims were 85%, 75% and 60%, and ten times as much from 72 disks as from 6.

**Method.** `scripts/hard-disks` gives six servers a disk each, which five share with a voter. Four writers keep about 2 s of chunks in flight, on new files, and every chunk is read back.
The model (`lab/hard-disks`) has seeks of 8 ms, 250 MB/s and a write cache of 64 MiB. No real drive was used. Figures are MB/s of copies for each disk.
[This patch](hard-disks-on-3e015efd.patch) lets the script run 3e015efd. **Only the next section has repeated runs.** All other figures are single runs.
*Quiet* runs had 32 cores to themselves. *Busy* ones had three to six cores of a loaded machine, where the model itself is late at times, and mostly four servers.

## Three runs in turn with 3e015efd, and Ceph

The machine had 32 quiet cores, and its tmpfs had been filled and emptied. Neither build had LTO. The cases of one commit ran side by side, each on cores of its own.

| MB/s for each disk | 4 MB | 166 kB | 16 kB |
|---|---|---|---|
| 3e015efd | 74, 76, 74 | 12, 12, 11 | 14, 13, 14 |
| Ceph 16.2 | 79, 79, 78 | 54, 53, 53 | 14, 15, 14 |
| **Now** | 205, 204, 214 | 186, 193, 200 | 121, 122, 118 |
| The median's share of 240 MB/s, and the aim | 85%; 85 | 80%; 75 | **50%; 60** |
| Times Ceph | 2.6 | 3.6 | 8.5 |
| Median wait, and the worst run's p99, s | 2.3; 3.0 | 2.3; 4.9 | 3.4; 11.2 |

- 3e015efd had 64, 800 and 8,000 chunks in flight, which made its writes wait 1.7 to 5.9 s. The script's usual load is 4 to 8 times that.
- Ceph ran `rados bench` for 12 s through `--raw`, with 128, 2,048 and 4,096 writes in flight, which waited 2 to 2.9 s. It had the bare devices, its defaults for hard disks, and its monitor in memory. Its average includes its start and its end, while ours leaves out the first 4 s.
- Acknowledgements come a cycle at a time, so 8 s of them are good to about 5%. The share at 4 MB is within that of its aim.

| Other cases of those runs | 3e015efd | Now |
|---|---|---|
| A lone write of 8 kB, median ms | 119, 117, 105 | 59, 58, 67 |
| 72 disks against 6 at 166 kB, with disks of **50 MB/s** | not run | 982, 940, 887 against 83, 80, 84 MB/s: 11.8, 11.8 and 10.6 times |
| `shift.toml` on 18 disks at 150 chunks a second, or 502 MB/s: frames lost of 9,000 | not run | **1, 1, 0**, with a p99 of 0.8 to 0.9 s |

72 disks of 250 MB/s would put over 13 GB/s through the model and into memory, so the ratio was measured with slower ones. Seeks took as long as ever.
The shift's lost frames are [traced below](#the-shifts-stragglers). In the simulator it loses none at 150 and 200 chunks a second, on one seed.

`workloads/power-cuts-on-disks.toml` ran once, on six servers with three disks each. Four cuts dropped all unsynced writes, two of them on every server. The checker found nothing lost or wrong.

## The roofline

A sync of new extents costs a seek for each directory, two for ext4's journal and one for the store's. A voter adds four to six, half of them for its `counts` file. That is 70 to 100 ms.
So 85% needs about 100 MB for each sync, which is a *cycle* of half a second. A write waits about five cycles: one and a half for its bytes, two for the log, and the rest for its note.
**On a hard disk, speed is bought with latency**, and every window and timeout on the way must allow for it. Below saturation cycles are short: 132 disks at 36 MB/s each answered in 165 ms.

## What was built, in order

[storage.md](../../docs/internals/storage.md#hard-disks) has the design. Each row adds to the one above, so no row shows its change alone.

| Change | Machine | 4 MB | 166 kB | 16 kB |
|---|---|---|---|---|
| 3e015efd | busy | 73 | 13 | 15 |
| One thread in cycles, zeros ahead of journals and logs, windows of 1 and 3 cycles | busy | 110, 151 | | |
| Other threads' syncs wait while a cycle writes | busy | 119, 163, 174 | 159 | 32 |
| Claims' window, holders' patience and memory follow the class; rarer checkpoints; windows of 2 and 4 cycles | quiet | 202 | 96 | 78 |
| The same with the voters' logs elsewhere | quiet | 217 | | 141 |
| With the voters back, and their syncs waiting for the journal's write too | quiet | 205 | 132 | |
| Hiccups make no keeper silent; quick writes count up to three times; reports leave the arm's thread; 4.5 cycles | 32 cores of a starved host | 191 | 131 | 91 |
| The disk window's average is short; more claims at first | busy | | 155 | 110 |
| Batches that are nearly large widen the disk window; more patience with holders | busy | | 172 | 95 |

| Other quiet runs, of the row with the starved host | |
|---|---|
| 72 disks at 166 kB, in seconds 4 to 7 | 1,697 MB/s acknowledged, 6.5 times the six of that run. The windows were still growing |
| 72 disks of 50 MB/s | 38.5 each, which is 77% |
| Three servers of 44 disks at 1.6 GB/s; with one disk in each ten times slower | p50 165 and p99 313 ms; 165 and 339 ms, at the same rate |
| 4 MB beside two readers with 16 reads open each | 167, and each disk read 19 MB/s |

## Options, and wrong guesses

- **The kernel's flag is not enough.** This machine's virtual flash says that it is rotational. A probe alone would take flash with slow syncs for a hard disk. So both must agree.
- **The window follows the server's word.** A window that followed measured times would feed on itself, since cycles grow with the window. And a writer that joins a saturated cluster never sees a quick write.
- **A voter is not throttled by the drive's cache**, as we had guessed. Its syncs cut every stretch into pieces of 8 MB. With them held back, it costs 6% at 4 MB. At 16 kB it still cost 45%, chiefly by making the log slow.
- **Judgements that cost little on flash are ruinous here.** A server that was silent for a few milliseconds lost a thousand open writes at once. Each was then verified or sent again, with a seek each. That caused the 96 above: 14,768 members were called silent, and 3,335 chunks came twice.
- **Averaging over four delays** made the disk window grow by a quarter each second. And it began from four writes when batches passed 256 kB, which emptied the disks in mid-run.
- **Cycles of 128 MiB** gave 206 against 202. The bound is 112.
- **A write window of 6 cycles** gave 165 at 166 kB, and *collapsed* at 16 kB to 36, with reads on the disks and waits of 7 s. So it is 4.5. With 3, 166 kB got 155 on the quiet machine.
- **Free placement by load** would balance best, but a read would then ask every disk's index, which costs a seek each once the filters outgrow memory. So a chunk still ranks the disks by itself, and a write may only take the second.
- **Neighbours grow with the number.** Fixed groups of 256 would put a whole short run on one disk. Small chunks of earlier releases are found at the third try at most, unless they had spilled.
- **An ID ranks no disks**, so a writer's question searched all of them. With 21 disks on starved hosts (seed 20,000,005) writes stalled for 14 s. The server now remembers where its latest chunks went. [Releases had to spare most disks too](../bugs/storage/bug-jobs-go-to-every-disk.md).
- **64 disks** keep the stored bytes of a server with 16 or fewer (`wire/src/by_disk.rs`).

## Small chunks, a second time

A trace of each cycle at 16 kB showed 4,400 chunks in 505 ms. Their bytes need 280 ms. The sync's seeks and the voter's took 140 more, and the journal 87, of which 30 were processor time with the arm idle.
The disks still seek 50 times a second, against 25 at 4 MB. Most of the difference should be the voter's log and table, which grow with the number of chunks; that was not traced.

| Change, each alone | Effect |
|---|---|
| **A small chunk that comes again is written again.** Checking the old copy was a seek outside the arm's turns | On a starved host, with reads in sweeps too: 28 became 39, and 78 seeks a second 56. That host's load varied |
| **Reads go in sweeps**, by their places | Not measured alone |
| **The journal grows by eight batches at once.** Each cycle had grown it, and so paid for ext4's commit | Its write took 63 ms in place of 88. The rates, 118 and 116, are within the noise, and the first run had other trials on |
| The arm is held through the sync, and only those that wait may pass | No gain shown: 109 and 107 on colder memory, and 121 with longer windows against 128. Dropped |
| Windows of 2.5 and 5.5 cycles, growing twice as fast, or with cycles of 144 MiB | 185 at 166 kB and 205 at 4 MB, which is no gain. Dropped |
| No sync of the voter's `counts`, as a bound | Four seeks a second fewer, or 3%. Filing them less often would leave a resumed voter unnoticed for longer, so it stays |

[The patch](../patches/hard-disk-trials.patch) has the trace and these switches. **A trap:** `fallocate` does not touch a tmpfs's pages. The same load gave 140 on fresh memory and about 205 after two more runs.

## A disk that slows down

In the simulator `shift.toml` lost frames at 100 chunks a second, a quarter of what its disks carry. They were committed with a holder whose disk had just slowed.
The writer waited for its note for two *saturated* cycles besides the usual patience, and the second try ended after 2 s.

| Simulated, each adding to the one above | Frames lost at 200 a second | Longest wait of six seeds with two disks that all but stop, s |
|---|---|---|
| Before | 9 | 1.7 to 4.1 |
| The cycle is what the writer's own writes show, up to the saturated one | 2 | 1.1 to 2.5 |
| Two late holders are replaced as soon as one is, on hard disks only | 0 | 1.1 to 1.3 |

Here a measured time cannot feed on itself as a window would, since it only shortens a constant. With the first change, 300 a second lost 76 frames. A shorter form of the shift still loses one at 200.

Where 4 of 12 servers have flash, the simulated p99 is 4.7 ms, against 266 with none. So the cost of 400 ms does keep ingest on flash.

## The shift's stragglers

[A trace](../patches/hard-disk-stragglers.patch) of slow writes ran on real processes, on three cores, with chunks and disks at a tenth of their size and speed, and 140 chunks a second.
It lost no frame. Its twelve slowest writes took 1.65 to 1.96 s, and all had been **committed with a holder that then noted late**, nine of them during a fault that slowed disks.
The writer waits about a second for that note, and the second try takes 0.25 to 0.7 s more. So the margin is nearly nothing, and any further delay loses a frame.

Of that second, up to 800 ms are two cycles on top of the last holder's usual lateness, which seemed to count the cycles twice. [The trial](../patches/less-patience-on-hard-disks.patch) gave them only near saturation. **It was worse, and was dropped.**
Probably it replaces sound holders, whose retries lengthen the cycles. That was not traced.

| `shift.toml` on 18 disks: frames lost, and p99 in s | 150 a second, 500 MB/s | 190 a second, 637 MB/s |
|---|---|---|
| c35eabe8 | 0 of 9,000; 0.9 | 1 of 11,400; 1.0 |
| With less patience | 9 and 3; 1.4 and 1.2 | 926 and 98; 3.2 and 2.0 |
| c35eabe8, while the host starved the machine | 3,170 and 3,017 | 5,846 and 6,308 |
| With less patience, likewise | 2,246 | 5,302 |

The commits ran in turn, three times each, with both rates and a third load side by side on 32 cores. In the first three runs the cores waited for their host for over 400 s in all, and the model's arms were late too.
So c35eabe8 has only one quiet run, and **no rate is shown to be lossless**. With the earlier three, 500 MB/s lost 1, 1, 0 and 0 frames. That 637 MB/s lost as few suggests that these losses do not come from the load.
A second try that keeps the late holder's place open, or that starts sooner only when its server reports a slow disk, was not tried.

The trace also showed that each retirement costs every disk three syncs outside the arm's turns, for `catalogue`, `standing` and their folder. They take 170 ms together, beside a cycle.
At 200 a second on stores of 350 MB, where runs came to share segments, compaction set in and the cluster fell to three quarters of its load for good.

## Small chunks, a third time

The waits of 9 to 14 s at 16 kB are not spent in any queue. Those writes have all three notes after 2.6 s. But the notes come more than 500 ms apart, so a confirmation ages and its holder is asked again, some 60,000 times in a run.
A server answers from the note only while it remembers having vouched for the copy, which was for 28,000 to 56,000 chunks, or 3.5 s at the least. After that it **reads the copy**, with a seek for each, and that makes further writes late enough to ask.
It now remembers eight times as many beside hard disks, in 5 MB at most.

| Four servers on three busy cores, three runs in turn | MB/s for each disk | p99, s | The arms' seconds on such reads |
|---|---|---|---|
| 28,000 | 86, 75, 70 | 14.3, 14.9, 13.3 | 13.4, 14.7, 16.1 |
| **224,000** | 89, 97, 104 | 12.7, 12.2, 7.3 | 4.6, 8.3, 6.9 |

A build shared those cores, and both rows had the trial of less patience. On quiet cores the disks read next to nothing, so little gain is expected there, and none was measured. Six such runs before this change gave 106 to 127, three of them on the starved host.
The remaining reads are for writers that ask a holder whose verdict they have yet to hear.

Single runs with three servers were too noisy to judge: 54 and 118 unchanged, 88 with confirmations that last 1.7 s, 103 with servers that take a queue of two more cycles, and 135 with both, the larger memory, and windows of 2.5 and 5.5 cycles.
Confirmations cannot last that long in any case, since no write may be acknowledged with a copy that has been known to be bad for a second.

**One run stalled for 15 s.** It had the first three of those settings, none of which seems to bear on it. The disks were idle and no server refused an offer for its queue or memory.
Every write had one keeper counted, and added the other two anew about four times a second. They never got a piece. The cause was not found.

## A lone write still has four syncs

Three ways to drop the entry's sync were weighed, and none was built. Each would save about a tenth of a lone write on flash.

| Option | Against |
|---|---|
| A small record's bytes go into the journal too, and its segment is synced before the next checkpoint | It is the right one, and a new format. Read-only starts, `salvage` and the audit must all lay those bytes over the segment. A lost journal then loses copies that a search finds today |
| The entry shares the note's sync, and a start finds the record by its header | The claim's mark no longer covers the copy, so an old disk would go unnoticed |
| The claim leaves with the entry's mark before that is synced | A power cut in between looks like an old disk, and the whole disk is verified again |

On a hard disk, a run with no sync of the bytes at all took 56 ms against 60. That bounds what any of these would gain there.
The write takes half of its former time all the same, probably since journals and logs are filled with zeros ahead. On flash nothing has changed.

## What is left

- No rate of the shift is shown to be lossless on hard disks.
- 16 kB misses its aim. The journal's processor time could overlap the sync, which by arithmetic gains 6%.
- Compactions read outside the arm's turns.
- A disk that hangs all at once still makes its server refuse writes, from 0.75 s until its writes are overtaken at 2 s.
- `status` names the servers whose new chunks go to hard disks, and `top` marks a slowest disk as hard. Neither lists each disk's class.
- One slow disk of 44, and reads beside ingest, have only the single runs above. Scrubs and healing beside ingest were not measured.
- The simulator waits for a moment at which no server has a copy in progress. A routine scrub of many small chunks on hard disks may leave none, and the run then fails with "has not settled".

## The rules in detail, as of 0.3.0

A disk's *class* is hard if the kernel does not know it as flash, and 32 syncs in a row at the start each take over 3.5 ms. So a hard disk behind a controller's cache counts as flash.
[The journal](hard-disks.md) has the trials. A hard disk differs in these ways:

- One thread works it in *cycles*. It writes all chunks that wait, up to 112 MiB, as one stretch for each directory. It syncs them, and then writes the journal once, for them and for all notes. Nothing is written ahead.
- Between two cycles, reads and scrubs have 100 ms, and go by their places on the disk. With no writes they have the whole disk.
- A chunk under 2 MiB that comes again is written again, since reading the old copy would cost a seek. A disk that is nearly full reads it.
- While a cycle writes, other syncs of the process on that disk wait, a voter's too, for 500 ms at most.
- Journals and logs are filled with zeros ahead, and checkpoints are six times as rare.
- Writers' windows, the server's claims and its limits on waits grow by some cycles of 400 ms. So on saturated hard disks a write takes 2 to 4 s.
  A writer's patience with slow holders follows the cycle that its writes show.
