# Who asks for repairs, and by which path

Figures are from `crates/transfer/tests`, in virtual time.

**NACKs go to the writer, which echoes them.** The design had them multicast to the group. But a writer
cannot join its groups without receiving everybody's data, so each NACK would need a second, unicast copy,
and the budget is two packets per transfer per burst. The echo costs half a round trip more before others
are suppressed, and servers never send datagrams to each other. The multicast side was not built, so
trade-off 3 rests on this arithmetic for now.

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
