# Chains at full size

## The problem

With no multicast, `national-lab.toml` carried 240 of 400 GB/s and lost 34% of its frames. The goodput halved when the rack failed and stayed there, with 152,000 packets dropped by sockets.
[The first guess](each-byte-once.md) was that members asked for data that was still on its way, and that the chain's second hop made the tail. **Neither was the cause.** Only 14,000 pieces came twice in a run
whose sockets dropped 40,000, and with enough lanes the second hop adds 0.1 ms.

All figures are simulated, one run each, with the costs that are now in `lab/sim/costs/zen5.toml`. The small case is a quarter of the laboratory for 0.6 s, and takes 27 s:

```sh
chunkcast bench national-lab.toml --fabric sim --set fabric.multicast=false --set cluster.servers=24 --set runs.count=22 --set fabric.uplink_mbit=600000 \
    --set writers.count=62 --set writers.chunks_per_s=27250 --set readers.count=75 --set readers.reads_per_s=6750 --set duration_s=0.6 --set warmup_s=0.1
```

The file's faults were cut down to the rack's, at 0.2 s. No frame is lost in that time, but the p99 climbs throughout.

## The loop that sustained it

A server kept one receiving lane for each 1.5 GB/s that it read, which is a third of what a lane can read. But a byte that is passed on costs three times as much, and two thirds of them are.
So the lanes were nearly full **at any rate**:

1. A burst finds the lanes full, and the socket's 16 MB last 1.2 ms. Packets wait or are dropped.
2. The event loop sees the lag, and reads and forwards too. In the collapsed run it read 1 GB of each server's data itself.
3. The full socket cuts the credit, so windows shrink, and each byte takes more statuses. Repairs bring further offers.
4. The rate falls, and since the lanes follow the rate, **some of them leave**. The rest are as full as before.

The rack's failure only pushed the servers into that state. At 240 GB/s the rule gives a machine of 64 cores four lanes.

## The decision

| Change | Case | Before | After, by itself |
|---|---|---|---|
| A forwarded byte counts three times towards the lanes | The quarter: p99, socket drops, repairs | 168 ms, 40,065, 918 MB | 40 ms, 0, 40 MB |
| | The whole: GB/s, frames lost, p99 | 240, 54,880, 2,050 ms | 402, 0, 117 ms |
| One lane stands by from 350 MB/s of forwarding | Congestion 1016 and 1013, in GB/s. Multicast has 2.23 and 4.7 | 1.79 and 4.05 | 2.29 and 4.78 |
| Chains end only at a forwarder that has failed twice in a row | Congestion 1028: GB/s, and bytes a byte. Multicast has 0.82 and 1.10 | 0.74, 1.23 | 0.83, 1.11 |
| | Congestion 1018. Multicast has 0.52 and 1.17 | 0.48, 1.39 | 0.47, 1.17 |
| Keepers in one rack are neighbours | Congestion 1006 in two racks, in GB/s. Multicast has 0.96 | 0.72 | 0.96 |
| A lost window moves its forwarder to the end, and the members forget their timeouts | A forwarder that loses everything, on 30 seeds: the longest wait | 78 ms, on 10 | 49 ms |
| After a timeout, a member tells of the next packet at once | Facility 3101 for 0.9 s, on three seeds: the longest wait, and frames lost | 315, 441 and 697 ms; 2 | 180, 301 and 250 ms; 0 |

**The first lane.** With free processors, a chain equalled multicast on case 1016 (2.40 and 2.41 GB/s), so the protocol was not at fault. An event loop that forwards sends a whole turn's data at once, at the link's rate.
We take it that the next ports read its wait as their own queue, but only the cure was measured. The trial stood in for the threshold by a weight of eight.
The lane costs 9 to 13% more CPU s/GB in those two cases. It was not measured on real processes.

**Doubts.** An overflow at the next port takes most of a small transfer, just as a lossy forwarder does. Each such doubt lasted 4 s and ended chains at its server, so they added up until nearly a tenth of the writes took further copies.
Now the first failure only moves a server to the end, which costs nothing. When two such servers meet in a chain, the older doubt forwards, and is cleared or confirmed by that.

## What failed

| Tried | Result |
|---|---|
| An event loop that never reads while lanes are busy | 8.5 GB/s of 100. Only its own reads tell it that the lanes are behind |
| Moving a forwarder after one lost window, and nothing else | 3 of 30 seeds failed, and the longest wait was 100 ms. After a timeout packets go one by one, and a lone packet draws no status, so the new order crawled too |
| Counting all NACKs against the new order | A member that had moved to the front asked for its old losses, was doubted for them, and then excused every feeder. Behind a firewall, 4 of 16 seeds waited 0.8 to 1.8 s. Only pieces of the present order count now |
| Ranking all unproven forwarders alike | Where all three were doubted the order stayed, and the first never got its second chance: 451 ms at worst on 30 seeds, against 325 with the newest doubt last and every failure counted |

## Where it stands, at d94c4490

| | No multicast | Beside it |
|---|---|---|
| The whole laboratory, seed 2, with two elections | 399 GB/s, no frame lost, a p99 of 171 ms, 327 at most, 1.03 bytes a byte | |
| The same with seed 1, at 17ff5dbb | 399 GB/s, no frame lost, a p99 of 117 ms, 307 at most, 1.02 bytes a byte | |
| The quarter, with one server frozen and one link at 2% | 100 GB/s, no frame lost, a p99 of 47 ms, 167 at most | |
| `writer-bound.toml`, 6 s | 244 MB/s, 1.015 bytes a byte | `fanout`: 80 MB/s |
| Congestion 3101 to 3120, unseen before: mean share of the ceiling | 90.2% | Multicast: 91.0% |
| Those that reach 90% of multicast | 19 of 20. Case 3118 has 88% | |
| Facility 3101 to 3112, unseen before | 10 lose no frame. Case 3101 loses two, and case 3111 one | |

## Open

- **Very shallow buffers.** Case 3118 has 36 kB for each port of 10 Gb/s. With free processors the chain equals multicast there too, so a lane's batch is still too long a burst. Forwarders do not pace.
- **The peak.** Offered 160 GB/s, the quarter carries 130 by chains and 159 by multicast. All 16 lanes are wanted from 11 GB/s a server on, and sockets overflow again.
- Only chains tell of a lone packet at once. Other transfers pay two timeouts for each lost window too, and were not tried. The table above is from before that change, and case 3111's one frame was not traced.
- The event loop still forwards what came before its offer. That is 4% of its time in the laboratory, where it is 90% busy.
- **IPv6 is not built.** An address has six bytes in each header, in the nonce and in the stored map. Aliases from the cluster file would leave those alone, but a client would not know a server that joined later.
  So the map must hold whole addresses, which changes a stored format. Headers can keep six bytes, by the aliases that NAT uses.
