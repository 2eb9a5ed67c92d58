# Where a large write's time goes

**Problem.** One writer and one server had [fallen by 8 and 10%](../runs/data-path.md#bdf74079-and-abf0481e-on-a-zen-5), although a byte had become cheaper. Both cases keep 32 writes of 4 MB in flight,
so 10 GB/s needs a wait of 12.8 ms. Chunks of 32 MB and of 16 kB missed their targets too, and so did an idle server's memory.

**Result.** The fall is mended. **All the other targets are still missed.**

**Method.** A patch, which was not kept, noted when one chunk in four passed each stage, by the last of its keepers. Runs lasted about 2 s, on multicast and 32 virtual cores. They discard their bytes
unless tmpfs is named, so they are **not durable**. Each figure is one run. On the Zen 5 one setting varied by a quarter, and a star marks runs that shared four cores with a build.

## The timeline

Mean ms. *Full* is the log's gap as it was, which grew with the bytes a second.

| Until | Zen 5, writer, full gap | No gap | Zen 5, server, full gap | No gap | Zen 3, writer, full gap | Zen 3, one in flight | Zen 3, 32 MB, tmpfs |
|---|---|---|---|---|---|---|---|
| Made and hashed | 0.8 | 0.9 | 1.0 | 1.0 | 2.6 | 1.9 | 7.9 |
| Offered | 0.4 | 0.8 | 0.2 | 0.3 | 0.8 | 0.1 | 0.5 |
| First credit | 1.3 | 1.9 | 2.1 | 2.5 | 2.3 | 0.4 | 1.3 |
| Last burst given to a lane | 2.6 | 3.4 | 2.0 | 2.2 | 4.3 | 2.4 | 29.8 |
| Whole | 1.8 | 2.1 | 3.0 | 3.0 | 3.5 | 1.8 | 1.4 |
| Stored | 0.8 | 1.0 | 1.0 | 1.2 | 2.0 | 0.8 | 9.4 |
| **Logged** | **7.0** | **2.9** | **6.7** | **3.1** | 6.9 | 1.9 | 3.3 |
| Noted | 0.6 | 0.9 | 0.7 | 1.0 | 1.3 | 0.2 | 0.8 |
| Returned | 1.1 | 1.4 | 0.6 | 0.7 | 1.6 | 0.2 | 1.3 |
| GB/s | 7.2 | 8.0 | 7.2 | 8.4 | 4.6 | 0.4 | 2.2 |

## The gap

| GB/s, and CPU s/GB | Full gap | At most 1 ms | None |
|---|---|---|---|
| Zen 5, writer | 7.4\* (2.87); 7.2 (3.34) | 7.0\* (3.03); 7.9 (3.02) | 7.5\* (2.91); 8.0 (2.97) |
| Zen 5, server | 6.8\* (2.57); 7.2 (2.57) | 6.6\* (2.74); 8.3 (2.71) | 7.2\* (2.69); 8.4 (2.67) |
| Zen 3, server | 4.96 (5.07); 5.00 (5.01) | | 4.91 (5.19); 4.98 (5.06) |

So only the rate of decisions now sets the gap (32884cdb), which at 8 GB/s of these chunks is 0.6 ms. That rule always decided for small writes, which keep their gain.
The Zen 3 is short of processors, so its writes only wait elsewhere. At MTU 1500 the Zen 5's server took 7.0 GB/s.

## What bounds the rate now

**Processors.** No setting kept more than about 26 of the 32 cores busy. Yet on the Zen 3, 14 threads waited for a core on average while 25 ran, and on the Zen 5, 10 while 21 ran.
We did not find out how much of that is the scheduler's placing, the waking of virtual cores, or writes that come in bunches. At 25 cores, 10 GB/s needs 2.5 s/GB.

| Part of all time, Zen 5 | Writer | Server |
|---|---|---|
| BLAKE3 | 18% | 20% |
| The servers' two copies | 13% | 17% |
| The sending lanes, with their MAC, the bridge and three deliveries | 17% | 20% |
| Voters | 11% | 6% |
| The servers' MACs | 3% | 3% |
| The rest: event loops, jobs, waking, and making the test's bytes | 38% | 34% |

A keeper's hash from memory costs what the writer's does just after making the bytes: 4.2 against 4.1% on the Zen 5, and 7.8 against 8.6% on the Zen 3.
So neither hashing in the lanes nor prefetching for AVX2 was built.

## Striping

One thread sends 1 to 2 GB/s. Now up to three share a lane's queue (c97f9c83). A burst that may overtake another says so, and the server's driver restores the order.
So the cores are unchanged, and no timer is needed. The simulator does not stripe.

| Not built | Why |
|---|---|
| A frontier for each stripe in the cores | Gaps, windows and the controller would all change |
| Threads that copy side by side, and take turns to send | They would spin for their turns, and delivery is half of the work |

| | Never | Below a load of 0.75 | Always |
|---|---|---|---|
| 32 MB, Zen 3: GB/s; ms of sending | 2.73; 30 | 3.05; 23 | 2.99; 17 |
| 32 MB, Zen 5: GB/s; CPU s/GB | 4.69; 3.07 | 5.17; 3.59 | 4.64; 3.63 |
| 32 MB, Zen 3, **tmpfs**: GB/s; ms of sending and of storing | 2.28; 29 + 10 | 2.16; 28 + 13 | 2.09; 20 + 20 |
| One 4 MB write at a time, Zen 3: ms | 10.0 | 8.7 | |
| Server, Zen 5: CPU s/GB | 2.62 | 2.70 | 2.83 |

It gains a tenth where the store is fast and cores are idle. So a short transfer is now striped only on a nearly idle machine (944ecd68). Only tmpfs was measured again, where it made no difference.

**Wrong guess:** that sending bounds 32 MB on tmpfs. From the first credit to the stored copy takes 42 ms however fast it is sent, since one chunk is written by one thread at a time.
Such chunks get 67% of the rate at 4 MB (2.09 against 3.13 GB/s), where the aim is 70%.

## The other changes, each alone

| Change | Gain |
|---|---|
| A chunk's last leaves go in one vector (2a84a339) | 16,000 bytes take 3.4 µs, not 7.8, on the Zen 5. 4,000 take 3.4, not 4.8, and 16,384 take 2.5, not 2.3 |
| The sender finds a write without hashing, and scans no batch for each status (8491f343) | Those were 8% of the writer's core thread at 16 kB |
| A part that is written ahead holds 0.5 ms of the server's rate (77d6434f, e63b94c9) | With no parts, which this comes to at 8 GB/s, the Zen 5's server took 2.53 s/GB against 2.70. The Zen 3 showed nothing |

**16 kB** carried 1,486 and 1,628 MB/s on the Zen 3's tmpfs, in turn with 547 and 586 at f7c1d65. That is still **2.7 times**. The writer's core thread is not the only bound: it takes 3.5% of all time, and 25 cores are busy.

**six-hundred.toml** lost no frame. Its p99 was 177 ms against 174 at f7c1d65, and its longest wait 523 against 531. It took 5% more processor time, and its largest server 116 MiB against 104.

## What gained nothing

None raised the rate beyond the noise, on either machine unless one is named.

| Tried | What happened |
|---|---|
| Time slices of 0.3 ms for event loops and the journal | Their waits for a core fell by up to 75%, and the other threads' rose |
| `SCHED_BATCH` for the store's threads, on the Zen 3 | |
| 768 KiB sent unasked, not 64 | The wait for credit moved into the sending |
| Up to five receiving lanes, called by how long data waits (57ca9d85, removed by cd6db920) | Zen 3: 4.82, 3.58 and 3.54 GB/s against 4.90, 3.62 and 3.49, the last two with 16 in flight |
| One job writes all that the others have hashed (b007dbf2, removed by 8927ff68) | On four cores a 32 MB chunk's tail fell from 6 to 3 ms, and its whole wait stayed at 45. On 32 cores [it gains, and is back](near-misses.md) |
| Naps of 100 µs; reads of two messages; on the Zen 3, the heap in huge pages | |

**Cheap spares were not built.** A spare that puts off its MAC must still move the datagram to memory, so it saves only the MAC: at most a quarter of its work on the bytes, and 2% of all time when six wide.
In return, packets that nobody has authenticated would move its writer's window. The ceilings would gain nothing, as they narrow.

## Idle memory

Seven servers on four cores, 24 s after 1.5 GB of mixed sizes with reads. This load leaves more behind than [the earlier one](cost-of-a-byte.md#each-change-alone). MiB of the process's own memory:

| | Server | With a voter |
|---|---|---|
| Before any load | 4 | 7 to 9 |
| After it, at 93d5ffc6 | 37 to 40 | 52 to 58 |
| Pooled buffers are mapped | 37 to 40 | 51 to 61 |
| Idle store threads trim their heaps, and receiving lanes end (7dc49867) | 16 to 18 | 33 to 39 |
| Event loops and the voter's workers trim too (6692eb0b) | 14 to 19 | 29 to 33 |

The allocator keeps 2 to 3 MiB for each thread that has worked, and only a forced collection on that thread frees them. We found that by calling it in a debugger.

The resident size also counts 23 to 29 MiB of the program's file, in builds without LTO, so **the aim of 32 is missed**. All processes share those pages, and the kernel can take them back.
Unmapping them would lower the figure and free nothing, so we did not.

At 961c9766 we measured again: seven servers of `dev up` on four cores, after 1.2 GB of mixed sizes and a few reads, in one run. MiB:

| | Server | With a voter |
|---|---|---|
| Its own, before any load | 4 | 7 to 9 |
| Its own, 24 s after the load | 10 and 17 | 23 to 27 |
| Files, before the load and after it | 23 to 24 | 25 to 26 |

So a server without a voter has 33 to 41 resident. About 16 of those are the program's code, out of 35, and the files' share is nearly whole before any work is done.
Not tried: a build without the laboratory, and having the linker put the server's functions together.
