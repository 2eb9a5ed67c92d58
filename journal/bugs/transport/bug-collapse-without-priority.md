# Goodput collapses behind a full uplink that gives control packets no priority

**Fix.** [The clocked window](../../decisions/clocked-window.md) replaced the rate controller, and the tests named below now pass. The rest of this entry describes that controller.

**How it showed.** Real processes in network namespaces: 8 servers, and writers with no rate bound behind one uplink of 60 Mb/s, which carries 7.5 MB/s. Its queue holds 16 packets.
Each row is one run of 20 s on a busy machine, with both builds side by side. No acknowledged write was read back in these runs.

| Writers | 881a991: MB/s, longest write, loss | Now |
|---|---|---|
| 24, with priority | 6.0, 7.3 s, 2% | 5.9, 7.1 s, 4% |
| 24, with none | 2.0, 23 s, 61% | 2.7, 18 s, 48% |
| The same with `fanout`, whose ceiling is 2.5 MB/s | 1.4, 23 s, 86% | 1.8, 23 s, 69% |
| 24, with none, after an earlier overload | 0.4, 25 s, 88% | 0.5, 25 s, 86% |
| 3 with chunks of 4 MB, with none, after an earlier overload | 2.7, 13 s, 96% | 2.3, 18 s, 94% |

Runs differ widely: five more like the second row lost only 17 to 22%. With a queue of 8 packets, which the script has, four runs lost 39 to 47%.

**Causes.** They were traced in the switch model, which can now give no priority, and the third on real processes. Offers wait in the data's queue, so the data shows no delay beside them, and only loss is left as a signal.

1. What overflows looks like room that goes unused, so the overbooking rises as the limit falls. Only a standing queue brings it down. One port's limit fell from 6 MB/s to 1.5, and each share stayed near 200 kB/s.
2. A port whose rate falls while the others keep the link full takes the overflow for [the path's own loss](bug-78-random-loss-passes-for-overflow.md). It then floods the link, and the others follow.
3. Loss is measured only up to one lost for each that arrives, and a verdict ends when loss is 1.5 times as high. So no rise can end a verdict of over two thirds. One of 1.0 let the limit grow without bound.
4. With dozens of writers, the additive increase behind a shallow buffer outruns the cuts. That and the first also happen with priority.

**Tried.** Simulated MB/s behind that uplink, as means of 8 or 12 seeds. "After loss" follows 1.5 s in which 30% of all packets were lost.

| Change | 24 writers, 8 packets | 24 writers, 16 packets, after loss | What it cost |
|---|---|---|---|
| None | 2.5 | 2.1 | |
| Each excess loss behind a shallow buffer shrinks the overbooking, and loss over 0.25 gets no verdict | 4.2 | 4.3 | A path that loses 30% of its large packets carries 0.5 MB/s in place of 5.2 (4 seeds). |
| The same with no verdict over 0.5 | 4.2 | 3.7 | One that loses 40% carries 0.4 in place of 3.2. |
| The first of these, and a smaller additive increase during loss | 3.8 | 4.2 | `fanout` loses 4%. |
| The first of these only while the offers' delay varies, and never a verdict over two thirds | 4.2 | 4.3 | On paths that lose 20, 30 and 40% of their large packets, `fanout` carries 5.6, 4.2 and 3.1 in place of 7.0, 4.6 and 3.5. Seeds differ widely there. |

The last was also run on real processes, once for each row, with both builds side by side on a busy machine. Here "after loss" follows 3 s in which half of all packets were lost.

| Writers | Before: MB/s, longest write, loss | With it |
|---|---|---|
| 24, 8 packets | 2.4, 20 s, 42% | 4.0, 11 s, 15% |
| The same with `fanout` | 1.8, 16 s, 49% | 1.7, 17 s, 33% |
| 24, 16 packets, after loss | 1.1, 26 s, 71% | 2.0, 19 s, 53% |
| 3 with chunks of 4 MB, 16 packets, after loss | 1.1, 20 s, 90% | 1.3, 21 s, 89% |

So it does not end the collapse after very heavy loss. What keeps that going was not traced. The offers' own loss still raises what a port tolerates, and repairs show no gaps.
It is not in, because of what it costs `fanout`.

**That cost, on more seeds.** The last change has three parts: (1) loss shrinks the overbooking, and (2) loss over 0.25 gets no verdict, both only while the offers' delay varies; and (3) loss over two thirds never gets one.
Each was switched on alone in the switch model. The lossy path has 3 writers, 7 servers and links of 100 Mb/s, and loses only data. It is not the setup of the first figures, which was not kept.
These are mean MB/s over 25 s, with their standard errors.

| Case | Seeds | None | All three | Only 1 | Only 2 | Only 3 |
|---|---|---|---|---|---|---|
| `fanout`, 20% loss | 128 | 3.25 ± 0.06 | 3.16 ± 0.07 | 3.18 ± 0.07 | 3.22 ± 0.05 | 3.25 ± 0.06 |
| `fanout`, 30% loss | 128 | 2.11 ± 0.15 | 2.25 ± 0.16 | 2.19 ± 0.16 | 2.11 ± 0.15 | 2.11 ± 0.15 |
| `fanout`, 40% loss | 128 | 2.53 ± 0.17 | 2.23 ± 0.16 | 2.48 ± 0.18 | 2.55 ± 0.18 | 2.30 ± 0.16 |
| `fanout`, 15% loss, 2 ms of jitter | 24 | 6.32 ± 0.05 | **5.08** ± 0.08 | **5.08** ± 0.08 | | |
| `fanout`, 30% loss, 2 ms of jitter | 24 | 2.23 ± 0.35 | **0.97** ± 0.01 | 4.96 ± 0.39 | **1.40** ± 0.02 | |
| The uplink of 8 packets, 24 writers | 16 | 2.49 ± 0.19 | 4.19 ± 0.10 | 4.19 ± 0.10 | 3.03 ± 0.11 | 2.60 ± 0.17 |
| The same, 8 writers, after loss | 16 | 3.27 ± 0.40 | 5.16 ± 0.05 | 4.45 ± 0.30 | 5.07 ± 0.04 | 3.53 ± 0.38 |

Without jitter the cost is within the noise. With jitter it is real, since a port cannot tell jitter from offers that wait in the data's queue. Parts 1 and 2 each have a cost, and part 3 alone gains nothing that shows.
Processes that stall for up to 20 ms act like jitter: at 15% loss `fanout` fell from 6.2 to 5.7. Loss that strikes packets of all sizes alike, from 5 to 40%, showed no cost.

Part 1 was then tried alone, under three further conditions, on 12 to 64 seeds.

| Only while | The uplink, 24 writers (2.4 before) | What it cost `fanout`, with jitter |
|---|---|---|
| Recent loss is over 0.25 | 3.5 | With 24 writers and 30% loss, 3.0 in place of 4.1. |
| Some offer has been lost | 3.5 | With 24 writers and 15% loss, and 0.5% of all packets lost too, 9.1 in place of 14.6. |
| The overbooking is over 2 | 3.2 | None was found. |

The last is the one to take further. It is not in, since its worst seeds collapse as before (1.5 against 1.4), it does nothing after loss, and the test suites were not run with it.

Two more bugs showed in these runs: [a queue that counts packets stops all writes](bug-queue-that-counts-packets.md), and [multicast falls behind on a path that loses only data](bug-multicast-on-a-path-that-loses-data.md).

**Test.** CI expects `scripts/repro/transport/collapse-without-priority`, which needs root, to fail, and two tests in crates/transfer/tests/network/workloads.rs:
`dozens_of_writers_do_not_flood_a_shallow_uplink_by_unicast` and `an_uplink_without_priority_is_not_flooded_after_half_of_all_was_lost`.
