# One writer on many cores: sending lanes against shards

This is the writer's side of trade-off 9. One writer process stopped at 1 to 1.5 GB/s with its network thread saturated, and Larkspur's 16 writers
need 2.5 GB/s each.

All runs are flat-out.toml with `--fabric multicast --transport wide` on tmpfs, 2 s long. "One writer" has 16 writes in flight. Slashes separate runs.

## Where the time went

A profile of one writer at 1,397 MB/s before these changes, on a busy Xeon with AVX-512:

| Work | Thread | CPU s/GB |
|---|---|---|
| Making the test's bytes | the caller's | 0.38 |
| BLAKE3 | the caller's | 0.25 |
| Copying the chunk, which is out of the cache by then, into the send buffer | network | 0.19 |
| The MAC | network | 0.05 |
| The kernel: getting pages, zeroing them and copying into them | network | 0.15 |
| The kernel: the bridge and six sockets, of which 0.11 is waking the servers | network | 0.26 |
| Everything else, the protocol included | network | 0.08 |

So nine tenths of the network thread's time is work for each byte, and more than half is in the kernel. [An earlier second thread](ingest-bottlenecks.md)
failed for that reason: it moved the one ordered stream of system calls to another thread, which then saturated in its turn. The system calls
themselves have to run in parallel, and that gives up the one order of a writer's packets.

## What depends on order

| Mechanism | Needs | With lanes |
|---|---|---|
| A gap in the pieces is a loss, for NACKs and for congestion control | order within a transfer | A transfer stays on one lane for as long as that holds any of it. |
| An offer marks the end of the data | the offer leaves after that data | Offers go through the transfer's lane. |
| Delay shows a queue in the network | the time spent in the host is known | The lane writes its own lateness into each header. |
| `Egress` takes one arrival to confirm all earlier data, and receivers wait for data behind it | order between transfers, over tens of milliseconds | The event loop waits for any lane that is 4 ms behind. |
| A server that does not answer is silent | the question has left | The same wait. |
| The replay filter | order to within 16,384 datagrams for each destination | The same wait, up to 5.7 GB/s into one group at MTU 1500. Beyond that, a stalled lane's data is refused and repaired. |

## The options

**Lanes** (commit 4b61268). One core on one thread makes every decision. When a turn brings 256 KiB of one transfer, that transfer goes to one of four threads, which
computes the MACs and makes the system calls. The core learns only one new thing, `NetOut::backlogged`, and turns to another transfer while a lane is full.
Lanes share the socket and the sealer's counts. A sealer for each lane would have needed the replay filter's clock queries to be answered in each lane's name.

**Shards** (commit 35767ad, removed by c7a7cc9). Four whole clients in one, each with a core, a thread, a socket and a voter. A large write goes to the one with the fewest open calls.
It takes about 40 lines, and no question of order arises, because the servers see four writers.

**Striping one transfer over several threads** would also shorten a lone write. It was not built, because receivers would take the reordering for loss.

On an otherwise idle virtual machine with 32 EPYC cores, with 18 servers, in MB/s:

| | fcad07b | One thread | Lanes | Shards |
|---|---|---|---|---|
| One writer, MTU 9000 | 1124 / 1172 / 1018 | 1077 / 1230 / 1071 | 2259 / 833 / 1577 | 2556 / 2531 / 2078 |
| The same later in each round, with the old generator | | 1057 / 1177 / 993 (copying, too) | 2231 / 2265 / 2078 | |
| One writer, MTU 1500 | 948 / 892 / 920 | 853 / 1049 / 920 | 1577 / 534 / 1597 | 2293 / 2346 / 1541 |
| Four writers | | 2229 / 2338 / 2366 | 2500 / 2416 / 2408 | 2416 / 2399 / 2125 |
| Their own CPU, s/GB | | 1.96 / 1.96 / 1.94 | 2.06 / 2.11 / 2.07 | 2.18 / 2.16 / 2.28 |
| One writer, six servers, MTU 9000 | 1074 / 1099 / 1365 | | 2268 / 2374 / 1952 | |
| One writer, six servers, MTU 1500 | 917 / 1088 / 934 | | 1792 / 1764 / 1214 | |

The lanes' runs in the first and third rows began each round, and scatter widely. We suspect memory that the host had taken back, since the second row
does not scatter. The host also kept our processors waiting for 43 to 91 s in each round of 143 s. Near 2.5 GB/s the cluster used 25 of the 32 cores, so that is this machine's limit and not a writer's.

A second series of runs had a calm host of the same kind, six servers, and memory that was warmed before each round. The code was that of commit b6a3944.

| | fcad07b | One thread | Lanes | Shards |
|---|---|---|---|---|
| One writer, MTU 9000 | 1356 / 1476 / 1211 | | 2413 / 2338 / 2287 | 2438 / 2483 / 2363 |
| Its p99, ms | 66 / 60 / 72 | | 32 / 35 / 37 | 53 / 57 / 50 |
| With the old generator | | | 2298 / 2248 / 2276 | |
| One writer, MTU 1500 | 1188 / 1063 / 987 | | 1983 / 1949 / 1784 | |
| Four writers | 2240 / 2164 / 2189 | 2522 / 2477 / 2312 | 2318 / 2324 / 2371 | |
| Their own CPU, s/GB | 1.91 / 1.89 / 1.93 | 1.85 / 1.86 / 1.84 | 2.02 / 2.04 / 2.03 | |

The aim was twice the goodput of fcad07b at MTU 9000. With six servers the medians gave 2.1 times in the first series and **1.7 times in the second, which misses it**. One writer now gets as much
as four do, so the servers or the machine bound it, and its own limit has not been seen. At MTU 1500 the aim was 1.5 times, and the medians gave 1.9 and 1.8.

**Open.** Four writers on six saturated servers were 6% slower with lanes than without, and on 18 servers 3% faster. The slower case came first in each round, so
it may be an effect of the order. The same writers used 6 to 10% more CPU with lanes.

## The choice

Lanes, although shards were 4% faster for a lone writer on six servers, and 13% or more on 18. They were no faster with four writers, and they cost more than their few lines suggest:

- The rule of one token bucket for each sender cannot hold across shards.
- Servers share a port and a disk equally among writers, so a sharded writer would take four shares. Its window of writes, which keeps a backlog from feeding on itself, would be four times as large.
- Each shard finds a dead server by itself, and keeps its own stream to a voter, busy or not.
- The simulator would run one core where the product runs four that compete.

Lanes leave all of that alone. Their cost is 300 lines, 6 to 10% more CPU in a busy writer, and that one lane without a processor holds up the others after 4 ms.
After a burst, a client's four lanes did not wake once in 3 s. With 0.5% loss behind the relay, a writer sent 1.028 bytes for each byte with lanes and without.
Writes of 8 kB ran at 125 / 131 MB/s with lanes and gathered sends, and at 119 / 123 without, on a busy machine.

**A writer whose rate limit is below about 60 Gb/s never uses lanes.** Its bucket holds 192 KiB, so no turn is large enough. That keeps the promise about the limit,
which a lane's backlog could break, and leaves such a writer at one thread's speed. Above that, the bucket is [deeper](receive-path.md#forty-gigabytes-a-second-on-60-servers).

## Sending from the chunk

Bursts of 32 KiB or more are no longer copied. The MAC reads the chunk, and the kernel gathers headers, payloads and MACs. In a loop over 64 MiB on the Xeon, in CPU s/GB:

| | Copy, then MAC | The same with prefetching | MAC alone | **MAC with prefetching** |
|---|---|---|---|---|
| MTU 9000, small pages | 0.19 | 0.17 | 0.16 | 0.10 |
| MTU 1500, small pages | 0.29 | 0.18 | 0.21 | 0.15 |
| MTU 9000, huge pages | 0.12 | 0.11 | 0.07 | 0.06 |

**Wrong guess:** that the copy was the cost. Most of it is the first read from memory, which something has to make. With one thread on the EPYC machine, gathering gave
1077 / 1230 / 1071 MB/s and copying 1118 / 1065 / 934, which is within the scatter.

## The load generator

It now fills huge pages with a cipher's key stream, where it ran xorshift into small pages. That saves 0.15 to 0.25 CPU s/GB of a writer's 2. Its bytes are as new and as
incompressible as before. It runs on other threads than the sending, so little of one writer's gain is due to it: **about 60 of the 980 MB/s** in the second series.

## Hashing a lone write on four threads: no gain

No byte leaves until the digest is known, which takes 1.2 ms for 4 MiB. We let `put` hash BLAKE3's subtrees on three more threads when no other write was under way.
In six runs each, a lone write's median was 10.8 to 11.9 ms that way, and 10.3 to 11.6 ms without, and the writer used 9% more CPU. Starting the threads and
moving the bytes to their caches probably cost what they saved. It was not kept.

## Not tried

- Sending before the hash is known. The offer carries the digest, so this changes the protocol, for about 1 ms of a 4 MiB write's wait.
- Several bursts for each wake-up at paces below one thread's speed. With four writers on six servers, sleeping and waking between bursts took about a sixth of
  the network thread. Longer bursts need deeper buffers in the switches, which one machine cannot judge.
- `MSG_ZEROCOPY`, which would spare the kernel's pages and copy on a real network card. Linux copies all the same when it delivers locally.

## The rules in detail, as of 0.3.0

One thread runs a writer's core. When a turn brings 256 KiB of one transfer, the transfers move to *lanes*: threads that seal their datagrams and
make their system calls. Lanes start as they are needed, up to one less than the cores and 12, or on a larger machine half the cores and 32.

| Rule | Why |
|---|---|
| A transfer gets at most 1 MiB a turn, and nothing while its lane holds as much. Under a rate bound, the lanes get equal parts of what may wait in them. | Several transfers then keep several lanes busy. |
| Eight transfers may send at once, and one more for each busy lane. | A transfer uses one lane at a time. |
| While lanes are busy, one may send for every eight that wait: up to 64 with 12 lanes or more, and 16 with three. | When processors are short, all writers then wait equally long. More would slow a small machine. |
| A transfer's data and offers leave in order, from one of 16 source ports. | A gap is still a loss, and bonds and a card's queues share the load. Behind a relay there is one port. |
| While at most half of the lanes are busy, each *stripes* its new data over up to three threads. It does so if under a quarter of the cores are in use, or nine tenths once 8 MB are sent, and never within a second of a repair. | One thread sends only 1 to 2 GB/s, which would be most of a large chunk's wait. |
| With five lanes busy, a burst may be *long*: several runs of 64 KiB, up to half of a turn's grant and an eighth of its window. It is not striped. | The event loop's work for each burst would be the writer's limit. |
| A striped burst overtakes at most 15 others, and its headers say that it may. | The server can restore the order. |
| The core waits for a lane that is 4 ms behind. A lane that dies is replaced. | No server is taken for silent because a question to it has not left. |
| Bytes in lanes take up room in the token bucket. | The rate bound holds when a stalled lane sends its backlog. |

A writer with a rate bound under about 3 Gb/s needs no lanes, and its bucket is too small to start one.
The journal has [the alternatives](sending-lanes.md).
