# Batches follow the writer's rate

## The problem

Only chunks of up to 64 KiB shared a transfer, and a batch held 240 KiB. A transfer costs offers, statuses, two syncs on each keeper and a turn of the log, whatever it
carries. So in `workloads/one-writer.toml` chunks of 70 kB got a quarter of the rate of 4 MB ones.

## The decision

A batch holds 6 ms of what the writer has had decided lately, up to 4 MiB and 128 chunks. A slow writer, a lone write and a failing path keep the old small transfers.

MB/s from `scripts/data-path 'size-*'` on tmpfs, one run each unless two are given. The first two rows are from 32 EPYC threads without AVX-512, and the last from 32 of a Zen 5.
The later commits also have lanes, and the last has the clocked window.

| | 16 kB | 64 kB | 70 kB | 166 kB | 690 kB | 4 MB | 32 MB |
|---|---|---|---|---|---|---|---|
| f7c1d65 | 607, 577 | 691 | 421 | 592 | 1,429 | 1,821; 1,112 on cold memory | 1,771 |
| Up to 0ce0c2c3: batches of 27 | 865 | 2,060 | 2,267 | 2,483 | 2,643 | 2,873 | 1,867 |
| 65557e75: batches of 128, on the other machine | 1,530 | | | 3,340 | | 3,550 | |

A lone write's median was 2.5 and 2.6 ms in the first row, and 2.4 and 3.0 in the second.

In the second row the writer's core thread bound 16 kB: it was 94% busy, at 17 µs a chunk, and nearly half of that is paid for each transfer. At 32 MB only four chunks
are in flight, and each is hashed, sent by one lane and stored in turn. 7cf10217, 7d547a32 and 078245e9 answer those two. Their gains in rate were not measured apart.

## How a batch names 128 chunks

| Option | Result |
|---|---|
| A larger offer where the MTU allows (1c84d6c8, removed in 05eba603) | Control packets must pass on any path, and the transport's tests said so. It also does nothing at MTU 1500. |
| The list follows the chunks' bytes (7cf10217) | **Taken.** Repair covers it, and spares never decode it. |

At first the list's place took one more byte in every offer. That byte took `three_sound_voters_lose_few_frames…` over its limit of 200, to 297 lost frames, and
without it the test passed. Its seeds lose between 0 and 233 frames each, so it rested on luck. Only an offer that has a list now pays for one.

## The cost of a write of 4 kB

CPU µs for each write: eight servers and two writers by unicast on tmpfs, all on four cores of a busy machine. The same build cost from 138 to 216 µs from one minute to the next.
So each row compares two runs in turn, and gives the voters' change in them as the noise.

| Change | Threads | Before, after | Voters |
|---|---|---|---|
| [Shared receipts](shared-receipts.md), and queues and hash maps for B-trees (9bc95d50, 978dd3d3) | Server's loop; journal; index | 52, 48; 26, 23; 7.2, 3.7 | -2% |
| A turn's jobs go to the store together (03dc0120) | Loop, writing and journal | 98, 98 | +1% |
| Bursts are gathered from the chunks, with no copy (7264df26) | Writer's core | 22, 17 | -10% |
| Chunks are hashed side by side (0ce0c2c3) | Writing | 30, 21 | -10% |
| Batches of 128, a thread for answers, fewer allocations (7cf10217, 7d547a32, 71e59804) | Writer's core; holders | 19, 14; 85, 77 | +12%, and changed themselves |

With both clusters running at once, f7c1d65 took 278, 191 and 195 µs, and 7cf10217 took 201, 146 and 157. That is **0.72 to 0.81, where the aim was a half.** Only the former was built with LTO.

## Wrong guesses, and what is left

- B-trees looked like the loop's cost, since `memmove` led its profile. Replacing them gained 7%. The profile is flat, and what leads it now, the allocator and hash lookups, points to cache misses.
- Handing the store a whole turn gained nothing on tmpfs. It stays because it saves a real disk a sync, which was not measured.
- Voters are a third of the cost, and much of theirs is paid for each turn and not for each chunk.
- Halving takes one job, claim and record for a whole batch, which is what packs of frames are.
- Not tried: huge pages for the heap, and more than 4,096 open writes in a client. At 96,000 a second those last 43 ms, so they may be the bound now.
