# Receiving lanes, and what a byte costs a server

**Problem.** A server stopped near 3 GB/s with half of its machine idle. [Two threads took turns](receive-path.md) under two locks, spun for each other, and copied inside
the core. The gate and the core worked for each packet. Credit, memory, the pool of buffers and the replay window were constants, which last 1 to 20 ms at 10 GB/s.

**Method.** Unless said otherwise, figures are from `bench --fabric multicast` with `disk.discard`, for 3.5 s, on a quiet virtual EPYC with 32 hardware threads and **no AVX-512**.
BLAKE3 costs 0.43 s/GB there, against 0.15 on a Zen 5. Two such machines were used, and one setting varied by up to 15% between runs. Every run is listed, apart from
those of flat-out.toml that are called void below.

## Which threads read which sockets

| Design | |
|---|---|
| A port and a socket for each lane | A transfer stays on one thread, and so does a slow lane's backlog. Every group must be joined on every port, and firewalls must open them all. Only a prototype was built, which showed no gain on 12 cores. The two were not compared side by side. |
| **Lanes share the sockets** (1c0bc242) | Any thread reads a batch, checks its seals and copies it into its chunk. The kernel's timestamps restore the order, and the event loop alone runs the gate and the core, once for each run. The wire and the ports stay as they were. |

The price is that a lane that stalls in a read holds up its socket, as a single thread would. One that dies loses its batch, which is repaired.

## What each change gained

ceiling-server.toml, in MB/s:

| | MTU 9000 | MTU 1500 |
|---|---|---|
| Before (099f4353) | 2,124; 2,592; 3,046 | 2,182 |
| Lanes, runs, and a pool that keeps its peak (0c707450), not measured apart | 3,614; 3,812 | 3,088 |
| Six store threads in place of three, alone | 3,810 | |
| **Sockets of 64 MiB in place of 16, alone** (fcb6a354) | 4,650 | |
| Both, and 1 GiB of memory, which this load does not need | 4,528 | 4,242 |
| All that follows too (8a41ad55) | 4,510 | 4,394 |
| The same with sockets of 16 MiB | 3,496; 3,576 | |
| The same with two lanes in place of eight | 4,850; 4,892 | |

Each change of 8a41ad55 turned off alone, on ceiling-writer.toml. It had taken 7.82 and 7.92 CPU s/GB before, and 7.77 and 7.87 with receiving lanes only. The writer's own changes came in between.

| | CPU s/GB | Kept |
|---|---|---|
| All on | 5.58; 5.61; 6.12 | |
| Small parts are written ahead at any rate | 5.96; 5.81 | large parts, above 0.8 GB/s |
| Naps stay at 100 µs, and do not grow to 300 | 5.61; 5.89 | longer naps |
| A lane is called at once, not after 500 µs | 5.71; 5.75 | the wait |
| The leader does not keep small entries 2 ms apart | 5.64; 5.86 | the spacing |
| Spares are given up at 60% of a thread, not at 20% (2cfa1401) | 5.65; 5.86 | 20% |

**None of the five shows above the noise alone.** The large step is narrowing: no transfer was narrowed before, and nine in ten or more are now. With the old writer, naps of 300 µs alone
brought that about (5.93 s/GB), since data that waits counts as load. By the profiles, the voters fell from 0.77 to 0.44 s/GB, part of which the higher rate would have given anyway.

Giving up spares sooner gains nothing on a machine that is short of processors, where data waits anyway. So we tried taking it back. But in the simulator, with 12 servers that have cores to spare, a writer bound to
100 Gb/s then narrowed 6% of its transfers and reached 76% of its bound, against over 85%. Its price on peak-with-faults.toml, two runs each with bytes kept and read back: p99 65 and 179 ms against 68 and 68; longest write
274 and 309 against 131 and 329; no frame lost. That says little, since four transfers in five were narrowed even without it. Naps in all voters were tried before the spacing: on four cores they left the 23 messages and four syncs for each chunk almost unchanged.

Three lanes are the most now. That is one more than was measured best, for small packets; three itself was not measured.

## Hashing in the lane

The design asked for it. One Zen 5 thread that copies and hashes takes, in s/GB:

| | MTU 9000 | MTU 1500 |
|---|---|---|
| Streaming stores, and hashing from memory afterwards | 0.176 | 0.178 |
| Ordinary stores, and each 256 KiB hashed as soon as it is whole | 0.151 | 0.167 |
| The same with 64 KiB | 0.156 | 0.181 |
| Each run joined in a buffer and hashed there, in subtrees of 16 KiB | 0.183 | 0.184 |

So we built the second row (716b2b4e, removed by 5f755966). **It lost:** 3,798 and 3,800 MB/s against 4,578 and 4,684, both with no writing ahead. Its 4.85 s/GB are what other runs cost at that rate (4.95).
On four busy Zen 5 cores the servers took 1.7 to 1.8 s/GB against 1.5 to 1.6. The likely causes are that several lanes fill one block, so it is in no one cache, and that credit waits for the hash.
The store's threads hash, as before.

## What bounds it now

CPU s/GB of payload in all servers together, on ceiling-writer.toml:

| | Before | Now | Of which bytes |
|---|---|---|---|
| Event loops and lanes | 3.30 | 1.77 | the kernel's copy 0.61, ours 0.27, MACs 0.18 |
| Stores | 1.73 | 1.65 | BLAKE3 1.38 |
| Voters | 0.77 | 0.44 | |
| All | 5.80 | 3.86 | 2.44 |

The aim was half, and the fall is a third. flat-out.toml narrowed already, and went only from 5.97 and 6.00 s/GB in all to 5.29 and 5.62. In three more runs (5.68, 6.22, 6.46), profiles show servers reading
bytes that they had discarded, which makes a run void; the runs without a profile were not checked for that.

On ceiling-server.toml the machine is the limit: three servers and four writers keep 24 threads busy, of which each server has 5.3 and its event loop 0.85. Two fifths of a server's time are the hash, and
a quarter the two copies. Neither can go while each keeper verifies what it stores and the kernel delivers the packets.

On a quiet Zen 5 with 32 hardware threads, one run each, ceiling-server.toml gave 7.79 GB/s at 7cf10217, with 2.69 s/GB for all three servers and four writers. At 65557e75, with the window, it gave 7.02, and 7.50 at MTU 1500.
The aim of 10 GB/s is missed. Those runs were not profiled.

## The rules in detail, as of 0.3.0

A server has up to three receiving *lanes*, or one for every four cores, and at most 16. One stands by for each 1.5 GB/s beyond the first 2, where a byte that is passed on along a chain counts three times,
and the event loop calls one more each time that it has been behind with data for 500 µs. At any rate, one stands by while receiving would take 30% of the loop and under 60% of the cores are in use, or while it passes on 350 MB/s. All of them read the same sockets,
check seals, and copy pieces into their chunks. Only the event loop filters replays and runs the core, which hears of whole runs of pieces.

| Rule | Why |
|---|---|
| Runs reach the core in the order in which their socket got them. | A gap is still a loss. A lane that stalls delays its socket. |
| A striped run waits for the gap before it, until an unmarked packet of its transfer or 2 MiB of data have followed. | Only then is the gap a loss. |
| While lanes keep up, the loop reads nothing itself. It joins a turn's runs of each transfer, up to 64 pieces. | Its time goes to what no other thread can do. |
| Each byte of a chunk's memory is written once. | A repair or a replay cannot change what is being hashed or stored. |
| What a lane has read when it dies counts as lost. | It is repaired. `chunkcast server` ends on any panic, though, and is restarted. |
| While data is dense, the loop naps for 100 µs between turns, and for up to 300 from 0.8 GB/s on. | Waking for each packet costs more than its bytes. |

The journal has [the measurements](receiving-lanes.md), also [at 10 GB/s and more](fast-hosts.md).
