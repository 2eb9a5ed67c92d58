# Who asks for repairs, and by which path

Figures are from `crates/transfer/tests`, in virtual time.

**NACKs go to the writer, which echoes them.** The design had them multicast to the group. But a writer
cannot join its groups without receiving everybody's data, so each NACK needs a second, unicast copy. The echo
costs half a round trip more before others are suppressed. The last section measures both.

**Only keepers ask.** At 1% independent loss six askers need 5.9% repairs and three need 3.0% (arithmetic).
We saw 3.0%, and 1.044 writer bytes per byte on first-light (1.11 at an MTU of 1,500). A promoted spare
pays a round trip for its holes, and a slow member that is left out cannot draw repairs at all.

**The wait is long while that is free.** The members of a group lose slightly different ends of an outage,
as their queues differ, so suppression is worse than the formula says. On nack-burst:

| Longest wait while new data flows | NACKs per lossy transfer |
|---|---|
| 6 round trips | 2.02 |
| 18 | 1.74 |
| 24 (kept) | 1.55 to 1.75 |
| 36 | 1.49 |
| no suppression (planted flaw) | 5.8, with repairs 3.6 times the loss |

Once all data is sent the wait delays the write, so it stays at 6. Two hundred receivers that lose the same
packets send 3.4 NACKs then, and 1.4 in mid-transfer. At a fifth of Larkspur, bursts drew 0.9 NACKs per lossy
transfer, repairs of 0.85 times the loss and no overflow; p99 went from 24.1 to 25.3 ms.

**Stamps replace a hold-off timer.** A NACK carries the stamp up to which everything has arrived or is lost,
so the writer knows exactly whether its last repair is still under way. Receivers ask again only after a new
offer, which also means that nobody NACKs at a dead writer.

## Against multicast NACKs

Commit `5a76999` sends each NACK to the group as well as to the writer, drops the echo, and cuts the final wait
from six round trips to four, as RFC 5401 allows. It ran against `420a8eb` as [trade-offs.md](trade-offs.md)
describes. Ranges are over three seeds. NACKs are those that reach the writer; the copy to the group and the echo
are not counted.

| Workload | Figure | Echoed | Multicast |
|---|---|---|---|
| nack-burst | NACKs per lossy transfer | 1.27 to 1.30 | 1.20 to 1.21 |
| larkspur-burst | the same | 1.02 to 1.10 | 0.99 to 1.03 |
| | p99, ms | 30.0 to 31.2 | 29.8 to 30.7 |
| first-light | NACKs | 2,687 to 2,824 | 2,575 to 2,787 |
| | p99, ms | 129 to 144 | 126 to 170 |
| first-light, 100 kB chunks | p99, ms | 20.0 to 20.5 | 19.8 to 20.5 |
| first-light, 5% loss | writer bytes per byte | 1.166 to 1.167 | 1.165 to 1.167 |
| 200 receivers, on the core alone | NACKs at the end; in mid-transfer | 3.4; 1.4 | 2.5; 1.2 |

**The echo stays, though multicast suppresses slightly better:** about 6% fewer NACKs in a burst, and no change
in waits or bytes that the seeds do not swamp. With three members asking there is little to suppress. The price would
be outside these runs: 600 servers become multicast sources, for which a routed fabric keeps state, and each
server keeps replay windows for its neighbours as well as for writers. We did not run it on real sockets.

Our first reason for the echo was wrong. We held the second copy against multicast, but the echo is a second
packet too. The two cost the same.

## The rules in detail, as of 0.3.0

A keeper that sees a gap waits half a round trip for reordering, then a random time (RFC 5401) of up
to 24 round trips, or 6 once all data is sent. It asks for what no `Repairing` has covered. The writer
queues each piece once, and ignores a request for one that it resent after the asker's stamp.

Under lasting loss each member lacks other pieces. So a keeper that has a gap in every 256 packets, or 20 times a second, skips the random wait, and its repairs go to it alone.
Writes that lack only repairs go first. A repair goes to all if the NACK names half of what was sent and eight pieces in a row, or if a second member asks before it has left, unless those are a trio in three racks, which lacks few pieces, and the writer is far from its bound.

When the writer runs out of things to send, it says so in an offer. While under 0.1% of its bytes are repairs, it does so only after a repair, or when a keeper is overdue. That offer overtakes the data, so a
member believes it only when later data comes, or none for twice the round trip and recent queueing.
It also waits while the writer's older data still trickles in late, as its own is in the same queue.
Receivers have no retry timer: they ask again only after a new offer.
