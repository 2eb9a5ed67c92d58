# A server's receive path: streaming stores, and two threads that take turns

This is the server's side of trade-off 9. [The writer's side](sending-lanes.md) has an entry of its own. [Lanes](receiving-lanes.md) have since replaced the two threads.

**Problem.** Six wide, every server receives every byte, and its one network thread saturated near 2 GB/s. On 60 servers, Larkspur needs 2 GB/s of each
when narrowed, and 4 when wide. In a profile of flat-out.toml, the largest cost of that thread was our own copy of each piece into its chunk. It cost more
than the kernel's copy out of the socket and the MAC together.

## One copy, or two cheap ones

The design said that a byte should be copied once. Before building that, we timed the ways of getting runs of datagrams from a socket into a pool of 1 GiB, and
reading each byte once as the MAC would. This was a short C program on loopback, on a busy Xeon, once each. The figures are CPU s/GB.

| | MTU 9000 | MTU 1500 |
|---|---|---|
| Into a small buffer, and no further (the floor) | 0.08 | 0.08 |
| Into a small buffer, then `memcpy` (as it was) | 0.23 | 0.27 |
| One copy: the kernel scatters each payload to its place | 0.21 | 0.29 |
| The same, after peeking at the header to learn that place | 0.20 | 0.28 |
| One copy: keep whole runs where they landed, and gather only for keepers | 0.23 | 0.17 |
| **Into a small buffer, then streaming stores** | **0.14** | **0.18** |

**Wrong guess:** that the number of copies matters. What costs is writing to memory that is not in the cache, because an ordinary store first fetches the line that it
is about to overwrite. The kernel's copy pays that just as ours did. Streaming (non-temporal) stores do not, so two copies are cheaper than one. They also leave the
chunk untouched until its packets are authenticated, which scattering could not.

Streaming stores need a fence. One for each packet cost more than they saved at MTU 1500 (0.28 against 0.21 for `memcpy` and 0.14 with one for each run). So a core now takes
all the pieces of a transfer that arrived together, which also spares it a lookup for each.

**Another wrong guess:** an iterator showed 0.36 s/GB in an earlier profile, and we had blamed a bitmap. It is the next code that stores anything after the copy, and seems only to have waited for the copy's stores.

## More than one thread

| Design | |
|---|---|
| A core for each thread, sharded by writer | Not built here, though it was for the writer. Linux gives multicast to every socket that has joined, so sharding needs a port for each shard, or socket filters whose rejections count as drops. The port's congestion controller, the memory and the disk would still be shared, and one fast writer would gain nothing. |
| A worker reads and authenticates, and the event loop delivers | Built: commit 958449f, removed by 386c4f6. |
| **Two threads take turns** | Each reads and authenticates a batch under one lock, and delivers it to the core under a second, which it takes before it lets go of the first. The order of datagrams is kept, and a batch never leaves its processor's cache. |

flat-out.toml with `--fabric multicast --transport wide` on tmpfs, 7 GB a run, in turn, on an otherwise idle virtual machine with 32 EPYC cores. The code was that of
commit b8f0867, with switches.

| | MB/s | Median | CPU s/GB, whole cluster |
|---|---|---|---|
| One thread, `memcpy` | 1602 / 1493 / 1400 | 1493 | 10.1 / 10.8 / 10.4 |
| One thread, streaming stores | 1860 / 1905 / 1803 | 1860 | 10.1 / 9.7 / 10.0 |
| A worker reads ahead | 1371 / 1145 / 1274 | 1274 | 11.2 / 12.7 / 12.1 |
| **Two threads take turns** | 2196 / 1733 / 2183 | 2183 | 10.0 / 11.3 / 9.7 |
| The same, with naps of 300 µs and not 100 | 1985 / 2201 / 1980 | 1985 | 10.3 / 10.2 / 10.6 |

The worker is the usual design, and it was a third slower than no second thread at all. Every byte has to cross from one processor's cache to another's, which is dear on this machine.

An earlier comparison, on a noisy host and without huge pages, gave 2356 / 944 / 945 for one thread, 1529 / 1504 / 1502 for the worker, and 2467 / 1223 / 1485 for taking turns. One thread ran first in each round,
perhaps on cold memory. The message of commit 386c4f6 quotes only its best run, which it should not have done; the table above is the evidence.

Taking turns gains 17% in the median, but its worst run was below every run with one thread, and two more runs of it gave 1851 and 1893. So **the gain is small, and not certain.** In an earlier and noisier
comparison at MTU 1500 it gave 1351 / 1992 / 2084 against 1698 / 1658 / 1773. Its cost is the spinning for the other thread: 0.45 s/GB on tmpfs and 0.28 on disk, where it gains nothing.
We kept it because it starts only while a server is behind, and because one machine understates it: there the cluster as a whole is short of processors.

## What bounds it now

A profile of the same run, in CPU s/GB of payload. The machine's 32 processors are hardware threads, so everything costs more when most of them are busy.

| | tmpfs | Disk |
|---|---|---|
| Six servers receive | 3.65 | 2.88 |
| of which the kernel's copy; our copy; the MAC | 0.76; 0.43; 0.23 | 0.57; 0.36; 0.24 |
| of which waking and switching; spinning | 0.53; 0.45 | 0.34; 0.28 |
| Three keepers hash | 1.27 | 1.04 |
| Three keepers write | 2.24 | 0.35 |
| The writer makes and hashes the bytes | 0.60 | 0.50 |
| The writer sends, through the bridge | 1.40 | 1.19 |
| Voters | 0.60 | 0.33 |
| All | 9.83 | 6.54 |

No one item is left to remove. At 10 s/GB this machine cannot pass about 3 GB/s however the work is spread. A spare still costs as much to receive as a keeper, and the way to avoid that is to narrow.

Tried on the Xeon and dropped: prefetching for BLAKE3 (0.20 s/GB from memory without it, and 0.21 to 0.24 with it), and AEGIS-128X4 (0.031 against 0.044, which does not pay for a change of the wire).

## Forty gigabytes a second on 60 servers

The simulator, [fitted again](simulated-processors.md#fitted-again-to-the-new-data-path), first carried only 30% of a small form of larkspur-dense.toml. Three things held it back.

1. **Credit renewals.** With a socket buffer of 4 MiB a writer read 112 statuses for each chunk, which took half of its thread. With the 16 MiB that `deploy/` sets, it reads 32.
2. **A rate bound kept the writer's lanes idle.** A bucket of 192 KiB lasts 15 µs at 100 Gb/s. The promise about the bound is made over 100 ms, and the bucket runs 1.5% below the bound, which at such rates is
   a margin of 19 MB. Half of that now pays for a deeper bucket and for all that lanes can hold.
3. **Saturated servers reported a load of 33%**, so nobody narrowed, and goodput stayed at 80%. The only sign had been data that waits in the socket, and writers now keep too few chunks open to build such a queue.
   The event loop now tells the core how long it spends on receiving. Counting a fully busy thread as a load of 0.7 just held the rate, and 0.85 also clears a backlog.

With seeds 1 to 3 at commit 1d4ab72, the median write waits 32, 56 and 57 ms, and 73 to 75% of transfers are narrowed. Counting a busy thread as a load of 1.0 gave 14, 16 and 14 ms
with 87% narrowed, and took 4% less processor time. The p99, which the faults set, was 354, 348 and 282 ms against 300, 449 and 326. Writers would then give up their spares
from a thread that is half busy, and that has not been measured on real machines, so the factor stays at 0.85.

That workload's reads that find nothing are no fault. A reader asks for the frame that was due 200 ms ago. In a run with a long backlog, 8,410 of 10,000 found nothing: 6,898 came
before the put had begun, 1,512 while it was open, and none after its acknowledgement.

[journal/runs/scale.md](../runs/scale.md#larkspur-on-60-servers) has the result.
