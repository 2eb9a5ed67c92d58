# Behind full uplinks, sound ports passed for crawling ones

**How it showed.** After the fix of bug 71, `workloads/full-uplink.toml` gave 68 MB/s in the simulator. Before it, it gave 90, and `fanout` gives 92.

**Cause.** Behind a full uplink, sound ports' estimates of their capacity differ widely. One under 0.3 of the best in its half counted as crawling, so the write started again six wide.
That filled the uplinks further: only half of the transfers were narrowed, against 84%.

**Fix.** A port crawls only under 0.2 of the best. This moves a threshold and does not remove it, so other networks may still cross it.

| Simulated MB/s over 12 s | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| Without bug 71's rule | 89 | 90 | 91 |
| With 0.3 | 66 | 81 | 87 |
| With 0.2 | 88 | 89 | 91 |

**Cost.** A port between 0.2 and 0.3 of its partners counts with its whole capacity again. Bug 71's workload has no violation with its link at 0.05, 0.1, 0.15 or 0.2.
No format changed. Real machines were not measured.

**Test.** `full_uplinks_leave_nine_tenths_of_the_goodput_of_unicast` in lab/sim/tests/routing.rs.
