# Behind uplinks of 200 Mb/s, goodput is below unicast's

**How it showed.** `full-uplink.toml` with `fabric.uplink_mbit=200` for 12 s gave 39 MB/s in the simulator, against `fanout`'s 47.

**Cause.** The cold start. The unasked prefixes of 64 writers overflowed the uplinks. That ended most ports' startup at a third of their part, because the floor of the cut came from the
silence before. A multicast goes at its slowest port's pace, so the uplinks were far from full for 2 s. The few ports that had escaped reported little load and a high capacity. So
writers went on sending six wide, and with shallower buffers they also widened hundreds of writes, as ordinary ports seemed to crawl beside those.

**Fix.** Loss in the first two intervals after a silence does not end the startup, and its floor is their own rate. A writer that is held under a sixth of its bound weights each
port's load by how slow its share is. A write is widened only for a port under 0.3 of the median. On three seeds goodput is 44.1 to 45.1 MB/s, or 91 to 94% of `fanout`'s, with link rates configured or not.

Ignoring that first loss gave as much, but repairs of 6.8% in a test that allows 5. Weighting the loads for every writer made them narrow where their own links were the bottleneck.
At first the floor applied to intervals with no loss too, and so changed how every port starts. [A lone writer with no bound](bug-unbounded-writer-floods-its-link.md) then failed its test on seed 1.
That writer's weakness is older, and this does not mend it: of 150 seeds it failed on 4 before this fix, on 3 with the first version, and on 2 with this one.

**Cost.** Fewer writes have spares behind full uplinks. Writers with no bound do not weight the loads. No message changed. Real machines were not measured.

**Test.** `narrow_uplinks_leave_nine_tenths_of_the_goodput_of_unicast` in lab/sim/tests/routing.rs.
