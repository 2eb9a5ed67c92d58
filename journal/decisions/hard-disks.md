# Hard disks, and many disks in a server

## The problem

Nearly all tuning was on tmpfs. On modelled hard disks beneath real ext4, commit 3e015efd got 30%, 5% and 6% of a disk's 240 MB/s with chunks of 4 MB, 166 kB and 16 kB.
72 disks carried as much as 6, and a server refused more than 16. The aims were 85%, 75% and 60%, and ten times as much from 72 disks as from 6.

**Method.** `scripts/hard-disks` gives six servers a disk each, which five share with a voter. Four writers keep about 2 s of chunks in flight, on new files, and every chunk is read back.
The model (`lab/hard-disks`) has seeks of 8 ms, 250 MB/s and a write cache of 64 MiB. No real drive was used. Figures are MB/s of copies for each disk.
**Each is a single run, and none was made in turn with 3e015efd**, whose figures are from an earlier survey on five cores. [This patch](hard-disks-on-3e015efd.patch) is meant to let the script run that commit, and is untried.
*Quiet* runs had 32 cores to themselves. *Busy* ones had three to six cores of a loaded machine, where the model itself is late at times, and mostly four servers.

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
- **An ID ranks no disks**, so a writer's question searched all of them. With 21 disks on starved hosts (seed 20,000,005) writes stalled for 14 s. The server now remembers where its latest chunks went. [That was not enough](../bugs/storage/bug-jobs-go-to-every-disk.md).
- **64 disks** keep the stored bytes of a server with 16 or fewer (`wire/src/by_disk.rs`).

## A lone write still has four syncs

Three ways to drop the entry's sync were weighed, and none was built. Each would save about a tenth of a lone write on flash.

| Option | Against |
|---|---|
| A small record's bytes go into the journal too, and its segment is synced before the next checkpoint | It is the right one, and a new format. Read-only starts, `salvage` and the audit must all lay those bytes over the segment. A lost journal then loses copies that a search finds today |
| The entry shares the note's sync, and a start finds the record by its header | The claim's mark no longer covers the copy, so an old disk would go unnoticed |
| The claim leaves with the entry's mark before that is synced | A power cut in between looks like an old disk, and the whole disk is verified again |

## What is left

- 166 kB and 16 kB miss their aims, and 16 kB is near a collapse when hosts are starved. A `Keep` of a copy that is there already reads it outside the arm's turns, and so do compactions.
- A disk that hangs all at once still makes its server refuse writes, from 0.75 s until its writes are overtaken at 2 s.
- Writers prefer servers with flash only by a cost of 400 ms, which no run has measured. `status` does not show a disk's class.
- Three runs of each figure in turn with 3e015efd, flash and tmpfs among them, and Ceph on the same disks.
