# Open: releases and retries give a job to every disk of a server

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

## What should mend it

A release still lists and frees on every disk. It should do so on the claim's disk and the chunk's first few, and free on none that it has not listed.
That is safe for a copy that a writer has just sent, if the set of disks is fixed for the life of the process. Walks should still ask all.
Then add seeds 20,000,000 to 20,000,011 to `lab/sim/tests/seeds.rs`.
