# Fast hosts: 20 GB/s from a writer, and 15 into a server

**Problem.** `national-lab.toml` needs both. Whole clusters on 32 cores had shown 4.7 to 9 GB/s, but they filled the machine, so nobody knew what stops one process.
The simulator allowed a server 6 GB/s.

**Result.** Neither event loop is full any more. **Both rates are missed on the only machine at hand,** which the part and its cheap peers fill. A byte costs no less than before.

**Method.** [One part runs among cheap peers](../runs/one-part/README.md), on 32 virtual Zen 3 cores, which saturate near 26 busy ones. Nothing is kept then, so **those figures are not durable**.
Builds had no LTO. Trials are single runs, and one setting varied by up to a tenth between machines.

## In turn with 3e015efd

Three runs each, with their range. The new build has all other changes of that day too. In three of the six runs, the cores waited about a minute for their host.

| | 3e015efd | Now | Its event loop, before and now |
|---|---|---|---|
| One writer, GB/s | 12.6 (11.8 to 12.9) | **13.9** (13.1 to 14.1) | 0.92; 0.68 |
| The same with its digests known | 16.3 (10.8 to 16.6) | **18.6** (18.2 to 18.8) | 1.00; 0.80 |
| One server | 11.5 (9.1 to 11.8) | **12.3** (11.7 to 12.3) | 0.96; 0.62 |
| The same beside reads | 9.6 (8.4 to 9.7), reading 1.1 | **10.8** (10.4 to 11.2), reading 0.9 | 0.84; 0.56 |
| Durable: `flat-out.toml` on tmpfs for 4 s, MB/s | 3,094 (3,035 to 3,150) | **2,849** (2,756 to 3,140) | |
| Its CPU s/GB | 7.51 (7.39 to 7.56) | **7.85** (7.53 to 7.99) | |
| Durable: a lone write, median ms | 2.5 (2.4 to 3.5) | **2.9** (2.6 to 2.9) | |
| An idle server's own memory, MiB; with a voter | 12 to 14; 19 to 25 | 12 to 15; 21 to 27 | |
| Durable: `scripts/series-sustained`, frames lost of 40 million | 0, 0, 0 | 0, 0, 0 | |
| Its p99; longest wait, ms | 503; 921 to 1,174 | 404; 892 to 1,535 | |

**Flat out and a lone write may be worse.** Their ranges overlap, but two pairs of three went that way, and no cause was looked for. A build of a few minutes earlier gave 3,383 and 3,396 MB/s at 7.3 and 7.4 s/GB, on another machine.
Ceph was not run again. Against its 1,189 MB/s and 10.3 s/GB, flat out stays at 2.4 times and three quarters, where the aims were 3.5 times and half.

**The roofline.** A writer takes 0.41 s/GB to hash, 0.61 in its lanes and 0.05 in its loop, so 20 GB/s needs 21 such threads, and its cheap peers 13 more. A server takes 0.42, 0.35 and 0.05, so 15 GB/s needs 12, and its peers 17.

## Each change alone

| Change | Without | With |
|---|---|---|
| **Long bursts:** with five lanes busy, the core makes one burst of up to eight runs. A writer with its digests known, GB/s | 15.1, on a full loop | **19.9**, on 84% of it |
| Tried first and replaced: the core stays with one transfer, and does not choose again for each burst | 15.8 | 18.3 |
| **Joining** a turn's runs of each transfer. The server's deliveries, ms a second | 369 | 270 |
| **Lanes stand by,** and **only unread data counts as filling the socket.** A real server with sockets of 16 MiB, GB/s | 8.7 | 10.0 |
| The same pair, in a simulated quarter of the laboratory that is offered 100 GB/s | 47.6 | **102.7** |
| The loop reads nothing while lanes keep up. Its load at 13 GB/s | 0.74 | 0.68 |
| Later lanes nap longer, GB/s | 13.2 | 13.1: no gain shown |
| **The pool lends a buffer of up to twice the size.** In a model, the bytes of mixed sizes that get fresh pages | 39 to 68% | 5 to 23% |
| The same on three real servers with five sizes, GB/s | 5.75 | 5.87: within the noise |
| Large chunks are aligned within a batch, which spares each keeper a copy before a direct write | | Not timed |

Lanes that had emptied the sockets all left together, and came back one in each half millisecond. And the socket's credit took the wait for the event loop for a full socket, although a lane had read that data long before.
The pool's loans count against its slack, which keeps the bound that [an earlier try](series.md#where-a-frames-cost-goes) broke.

## What gained nothing

| Trial | Before | After |
|---|---|---|
| **Wrong guess: that the numbers of threads were the limit.** 20 sending lanes in place of 12, GB/s | 12.1 / 13.6 | 12.3 |
| 8 receiving lanes and 16 writing threads, in place of 3 and 8 | 10.8 | 10.8 |
| Grants of 2 MiB. Fewer lanes then work | 19.9 | 11.9 |
| Cores set apart for the server | 14.0 | 14.0 |
| Encrypting straight from the chunk, in a loop, s/GB at MTU 9000; 1500 | 0.13; 0.17 | 0.11; 0.27 |
| Hashing a chunk of 4 MiB on four threads, flat out, MB/s | 3,383 | 3,396 |

The numbers follow the cores all the same, since three receiving lanes were full at 11.5 GB/s, and twelve sending ones would be at 20.

**The socket's size still counts.** A server kept 11.0 GB/s with 16 MiB, 13.1 with 64 and 14.0 with 256, or 16.0 if it did not hash. The default stays at 64, since a larger one was not tried under overload or with paused servers.

## The simulator

It drained a socket only when a turn began, and had one worker for writes and one for reads. Now each receiving lane and each of the store's threads is simulated, with the product's own numbers and rules.
No fitted cost changed. Three shares come from timing the real loops on the Zen 3, which is slower than the Zen 5 of the fit:

| Serial work | Measured | Charged |
|---|---|---|
| A run that the core hears | 99 ms for 125,000 fewer, or 0.8 µs | 11% of `datagram_in` |
| A run that a lane has read | 0.9 µs, after 55 ms reckoned for control datagrams | 12% of it |
| A burst that the loop hands to a lane | About 1.8 µs, after 0.4 s reckoned for its other work | 25% of `lane_job`. It had been free |

It had guessed 3.1 µs for the first two together, and had let lanes share control datagrams too.

**It shows more than real processes have been seen to do whole.** Real loops have carried 19.9 GB/s out and 16.0 in, with no hashing, and 14.1 and 14.0 with it. The laboratory's 20 and 14 GB/s rest on hashing and lanes scaling to 64 cores.
Its servers also reach over 20 GB/s for moments after a fault. The model has no memory bandwidth, and does not charge for data that overtakes its offer, which the real loop copies.

## Two million small frames

The laboratory's history takes too much memory for 40 million calls, so `series_sustained` counts waits itself. Under load it reads back one turn of frames in 17, and at the end the whole last series. **3e015efd holds this load too.**

Reading every frame back under load was too much for the machine: half the frames were late with two hosts, and 96% with one. One host alone was not tried again.

## Not done

- The part of a byte's cost that is not work on the bytes. Its profile is flat: the kernel's work for each run, waking threads, and on tmpfs new pages.
- Sending a server's statuses from a lane, which would spare its loop about a tenth.
- More than three threads for one large chunk.
