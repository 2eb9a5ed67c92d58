# Each byte once, with no multicast

## The problem

With no multicast a writer sent three copies: 3.04 bytes a byte, and 80 MB/s of `writer-bound.toml`'s 250. On 96 real machines the writers' links were [the limit](../runs/where-the-time-goes.md).
The aim was at most 1.1 bytes a byte from 256 kB on, with no server that a write must wait for.

## The choice

The writer sends to the first of three keepers, and each passes the sealed datagrams on to the next. [The transport's page](../../docs/internals/transfer.md#with-no-multicast) has the rules.

| Option | For it | Against it |
|---|---|---|
| **A chain** | A transfer has one path to each member, so a gap is still a loss, and windows need no change. A doubtful server can come last, where it feeds nobody | Two further hops. A dead first keeper costs the others a whole window |
| Dealt bursts: each keeper gets every third, and passes it to both others | One further hop. A dead keeper costs the others a third of a window | Three paths, so a loss shows only when all three have passed it, and a window of under three bursts finds it by a timeout. Every keeper is a forwarder |
| One keeper passes all to both others | One path and one hop | That keeper sends twice what it gets, so one transfer has half a link. Not built |
| The core sends the bytes again from the chunk's memory | The simulator would get it for nothing | A second seal, a read from memory, and the event loop's turn at each hop. The next keeper could not tell who wrote them. Not built |

Dealing was built for the simulator only, as [a patch](../patches/dealt-bursts.patch) to ca523581 that `DEAL=1` turns on. Each figure is one simulated run at that commit, with fitted costs.

| | Chain | Dealt | Multicast |
|---|---|---|---|
| Congestion 3001 to 3009, unseen before: mean share of the ceiling | 92.8% | 92.4% | 95.9% |
| The worst of them, 3004 | 61% | 60% | 76% |
| Congestion 1023, with 1% loss | 86% | 78% | 98% before the port's budget was redesigned |
| A quarter of the national laboratory for 0.5 s, with no faults (24 servers, 100 GB/s, a writer of 20): GB/s | 98.3 | 97.2 | 103.6 |
| Its p99 and longest wait, ms | 371, 534 | 162, 179 | 76, 82 |
| Its frames that were over 0.5 s late | **8** | 0 | 0 |
| Its CPU s/GB | 4.0 | 4.0 | 3.2 |

**They are level on goodput, and dealing had the better tail on the fastest case.** The chain stays because it is better under loss, leaves the receiver's order and windows alone, and can route round a bad forwarder, which the patch cannot.

The chain reached 96% of multicast's share or more on nine of congestion 3001 to 3010, and 80% on case 3004. Of facility 3001 to 3006, five lost no frame and one lost one.

The tail did not come from the second hop. [Chains at full size](chains-at-full-size.md) has its cause, and what is open.

## On real processes

`scripts/each-byte-once`, with `writer-bound.toml` cut to 8 s, on 32 quiet cores and tmpfs. There were three runs, but a race in `scripts/kernel-queues` lost the output of one, so each cell has two.

| | Chain | Three copies | Multicast |
|---|---|---|---|
| Writers' links, on the relay: MB/s | 242, 243 | 80, 80 | |
| The same through the kernel's queues: part of the links' rate | 82%, 81% | 27%, 29% | |
| Flat out: MB/s | 2,082, 2,547 | 2,217, 2,727 | 3,094, 3,139 |
| Its CPU s/GB | 9.0, 9.2 | 9.3, 9.3 | 7.6, 7.9 |
| Its bytes a byte | 1.02, 1.04 | 3.03, 3.03 | 1.01, 1.01 |
| One server of 12 frozen for 4 s, at 800 MB/s: the longest wait, ms | 53, 48 | 75, 31 | 77, 30 |
| Its p99 | 47, 43 | 20, 19 | 23, 21 |

At 3e015efd, three runs flat out gave 2,009 to 2,740 MB/s and 9.2 to 9.9 CPU s/GB with three copies, and 2,332 to 3,166 and 7.5 to 8.0 with multicast.
So on one machine, where no link is a limit, a chain is 6% slower than three copies and costs as much: the same three sends have only moved. Its p99 beside a frozen server is twice the others'. We did not trace that.
Ceph was not run again beside the frozen server. In an earlier trial one frozen server held its writes for 26 s.
On a machine with ten runnable threads for each core, one rough run had a median wait of 157 ms against 42, since a chain meets its three servers' stalls one after another.

## What went wrong on the way

Shares of the ceiling are from drawn congestion cases with `fabric.multicast = false`, one run each, before the port's budget was redesigned.

| What we saw | Why | The cure, and what it gained by itself |
|---|---|---|
| Ports behind a slow one reported that they were slow too | They took its queue for their own | The forwarder adds to the header's delay whatever the packet is above its own floor. Eight cases: 71% to 74% |
| Steady loss counted twice or three times | A port took gaps from before its forwarder for its own | One bit says that a piece follows such a gap. Five cases: 68% to 78% |
| Case 1006, behind one full uplink, got 33% | We blamed the first repairs, which went to each asker apart, and so crossed the uplink three times. **That guess was wrong:** passing them down the chain left it at 33%, though with the bit above it cut case 1024's bytes a byte from 2.7 to 1.7 | The first keeper's losses had made the writer doubt every server and send three copies. Such losses now only order a chain: 93% |
| A link that fell to 1% held a write for 375 ms, against 36 ms with three copies | No member of a chain is ever ahead of a slow first one, and the judge compares members | A chain that one port holds up starts afresh. Going by that port's reported capacity gave 168 ms, since it was up to twenty times too high. Going by its progress gave 25 to 34 |
| With a firewall between servers, chains went on failing | Each server was found out by itself, and one doubted server excused its feeder | Three failures in a row stand for all |
| Stalls of 20 ms drew repairs and doubts | Members behind a stalled one asked for what it still held | Their NACKs wait while it owes an answer: 1.07 to 1.14 bytes a byte became 1.02 to 1.08 |
| At 20% loss one writer opened 280,000 transfers in seconds | Opening and mending ranked the two doubts differently, so each new chain was cut at once | One ranking |

These gained nothing clear, and were dropped: leaving a gap from upstream to the member before (78% with it and 74% without, all from one case that swung between 23% and 48%), bounding the grant's slack for forwarded data (75% against 74%), and not napping at all while chains flow (76% against 78%).
A server naps for 300 µs at most while it has chains. We did not measure that apart.

## The seal

A forwarder checks the writer's seal and sends the same ciphertext on. Sealing anew would cost more than the copy that this takes, and would need the writer's name in a second place.
The header stays at 60 bytes, since hops fit in the kind's spare bits. At an MTU of 1,500, a chunk of 256 kB costs 1.08 bytes a byte, which left no room for a forwarder's name and clock.

Lanes forward before the gate has looked for replays. A bitmap of each transfer's pieces makes up for that: a piece passes once, whoever sends it.

## Ordinary networks

| | |
|---|---|
| NAT | Answering each datagram at its source would let a key aim a server's answers, and many containers share one private address. Taking the gateway's address fails where each flow gets its own port. So the client takes a random alias, and each server sends to where its own token came back from (`net/src/datagram/nat.rs`). That costs a retry at the first contact with each server |
| Host names | They are looked up when the cluster file is loaded, and one that does not resolve is an error. The log keeps addresses, so no stored format changed |
| Two cards | They are the kernel's job, under one address. `scripts/repro/network/server-with-two-cards` shows it with equal-cost routes. A bond was not tried. A second address in the map was not built |
| IPv6 | Not built. An address has six bytes in each header, in the nonce and in the stored map |

## The rules in detail, as of 0.3.0

| | |
|---|---|
| Who forwards | The thread that read the datagram, once its seal is checked. It stays under the writer's seal. Data that is ahead of its offer waits for 200 ms, within 8 MiB |
| Bounds | Only for a transfer that the server has accepted, only to the next member's address in the map, each piece once, and two hops at most |
| Credit | Each port sees only its own link. A forwarder adds the delay so far to the header, and marks a piece that follows a gap of its own |
| Repairs | They go to the member that asks, and on down the chain. A member that has had to report no new data tells of the next packet at once |
| A silent or slow member | It moves to the end, and is replaced as usual. A write that a slow port holds up starts afresh |
| A member that gets no data | If the write starts afresh, it sends three copies |
| A forwarder that loses over a quarter of what it gets | It comes last in every chain for 4 s. If it has to forward meanwhile and fails again, chains end at it, and other keepers get copies of their own. If three fail in a row, the writer sends three copies for that long |

Data that servers [pass on](../../docs/internals/transfer.md#with-no-multicast) keeps its writer's seal. That seal leaves out what changes on the way: the next stop, the delay so far and two hints. So a recorded
