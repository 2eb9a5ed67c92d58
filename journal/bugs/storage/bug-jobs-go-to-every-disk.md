# Releases and retries gave a job to every disk of a server

## How it showed

`chunkcast sim --seed 20000005` fails `majority-writes`: a writer waits 10 s. Its servers have flash and 20 hard disks, on hosts that are ten times slower than usual,
and 40% of its writes are retried. Nothing is lost. With no hard disk or one, the same workload keeps every promise. Of seeds 20,000,000 to 20,000,023 it is the only one that fails.

## Cause

For 12,382 `Keep` jobs the disks ran 97,519 `Free`, 34,839 `List` and 22,111 `Lookup` jobs. `DiskSet` asks every disk to list and to free a surplus copy,
and after each retry it asks all others to free a duplicate. Each job wakes a thread, so the cost grows with the number of disks.

## What was tried

A writer's `Lookup` now begins on the disk that was given the chunk. The stall remains. Skipping disks that are still empty would pass this seed, and help no real server for long.

After a retry, only the chunk's first three other disks are now told to free a duplicate, while one that a walk has found still goes to all. The seed then kept every promise, and its
processor time for a write fell from 68 to 44 ms. Seeds 20,000,000 to 20,000,011 passed. Servers with up to four disks are not affected.
After later changes to the transport, seed 20,000,091, also with 20 disks, stalled for 6.6 s. Its cause was not traced, and further changes moved it, so that seeds 20,000,000 to 20,000,099 passed.
With the next changes to the transport, 20,000,005 stalled again, for 6.9 s. A passing run of it has 60,252 `Free`, 32,949 `List` and 28,944 `Lookup` jobs for 14,027 `Keep`.

Sending the release of a surplus copy only to its claim's disk left surplus copies behind in seeds 57 and 62, so that was dropped.

## Fix

A copy in progress keeps a set of disks (`server/src/core/copies/release.rs`). Its release reads the mark on exactly those, and frees on exactly those.

| What asked for the copy | Its release concerns | Why no other copy is left for ever |
|---|---|---|
| A write, or healing | the disks that its jobs ended on | The release only undoes that write. An older copy stays as if it had never come. |
| The log's word that it is replaced | the disk where it was found | The log repeats the word until a search of all disks finds nothing. |
| The same on a draining server | all | That word is not repeated. |
| A write that a stalled disk finished late | that disk too | The write that overtook it has a release of its own. |
| A walk, a start, a report, or damage | all | |

A want that meets a copy in progress adds its disks. The earlier trial, which left copies behind in seeds 57 and 62, had no such rule.
The note of a retry on flash no longer waits for hard disks, the note of a late copy frees on a few disks and not on all, and those frees run side by side.

Passing one seed says little, so its workload ran with seeds 1 to 10. The table has each run's longest time in which a writer had nothing settled, once the faults' excuses had ended.
The checker allows 4 s, or three usual writes if that is more.

| Each adding to the one above | Least, median and most, s | Runs with violations |
|---|---|---|
| Before | 3.6, 4.5, 8.3 | 1 |
| A release of a new write goes to one disk | 1.0, 2.6, 4.0 | 0 |
| So does that of a replaced copy, and retries on flash spare the hard disks | 0.6, 1.5, 1.9 | 0 |
| **Late copies name their disks** | 0.6, 1.1, 1.9 | 0 |
| The same with 44 hard disks | 0.7, 1.3, 2.2 | 0 |
| The same with 20 and no flash | 1.2, 1.6, 2.4 | 0 |
| For comparison, flash alone | 0.2, 0.6, 1.3 | 0 |

**A wrong guess:** we had put the remaining frees down to retries. A count by chunk showed that most followed the two hung flash disks of this seed, whose late copies went to all disks twice.
The seed now runs about 4,300 `Free` and 2,100 `List` jobs, against 58,000 and 36,000.

Seeds 20,000,000 to 20,000,011 are in CI again. The fresh seeds 20,001,000 to 20,001,599 all passed.

## What is left

To say that a server lacks a chunk still takes one job on each disk. That happens once for each replaced copy, and for each ID that a reader without a majority asks about.
A drain and a walk that claims every copy still release on all disks.
