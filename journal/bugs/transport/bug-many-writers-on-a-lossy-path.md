# Dozens of writers on a lossy path waited for seconds

**How it showed.** Heavy seed 11000726 broke `majority-writes`. Its 32 writers send six wide over links of 100 Mb/s that lose 5% of the packets, with some chunks of 4 MB.
About ten of them had nothing settled for 4 to 6 s. Seed 12009350 loses almost nothing but reorders 5%, and its ports of 12.5 MB/s stayed at 0.7.

**Cause.** A port that many writers share is busy from the start, so it never learnt the path's own loss. It took that for overflow and fell to a quarter of its rate, and [the trial](bug-78-random-loss-passes-for-overflow.md)
needed seconds to show the mistake. A packet that was only overtaken also counted as lost.

**Fix.** Overflow spares the offers, so the loss that they suffer too is the path's own, busy or not. A packet that comes after all is taken off the count of losses.

**Cost.** A switch that gives offers no priority, against [deploy.md](../../../docs/operate/deploy.md), may drop them with the data. Its overflow is then tolerated until a queue stands. On real processes, such a switch [collapses with this fix or without](bug-collapse-without-priority.md). No message changed.

**Still open.** A port sees few offers, so in its first seconds it may still fall to 60% of what it carries with no loss. And with seeds 1 to 24, that workload still fails on about four, as it does
with no loss at all. In the one that was traced, a port that is in both groups is full for over 5 s, and the large chunks share it equally: see [the heavy seeds](bug-slow-writers-on-heavy-seeds.md).

**Test.** `loss_and_reordering_do_not_pass_for_congestion_on_the_heavy_seeds_that_showed_it` in lab/sim/tests/seeds.rs, and the transport's `loss_that_offers_suffer_too_does_not_throttle_a_busy_port` and
`packets_that_are_only_overtaken_do_not_throttle_a_busy_port`. The first of those two judges the mean of 12 seeds, which is 0.80 of the goodput with no loss, and 0.62 without the fix.
`loss_that_offers_suffer_too_throttles_a_busy_port_on_no_seed` passes with [the clocked window](../../decisions/clocked-window.md). CI expects `dozens_of_writers_on_a_lossy_path_wait_under_four_seconds` to fail.
