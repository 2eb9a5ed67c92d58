# Bug 73: behind shallow buffers, repairs take goodput below unicast's

**How it showed.** With gigabit ports, uplinks of 4 Gb/s and 512 KiB for each switch, 65% of the writers' bytes were repairs, and goodput was 60% of `fanout`'s.

**Cause.** A buffer that overflows before 200 µs of delay shows never counts as busy, so its loss was learnt as the path's own. That raised the tolerance, and so the loss.
Each repair then went to the whole group, through uplinks that had lost nothing.

**Fix.** Overflow spares the offers, so no more than 4% plus twice their loss is presumed to be the path's own. More must be shown by [a trial](bug-78-random-loss-passes-for-overflow.md).
While repairs are over 4% of a writer's bytes, each goes only to the member that asked, if that has over half of what was sent.
Without that condition, such repairs hid [storm control](bug-throttled-multicast.md): writes crept on while the ports' limits collapsed, and were late on 6 seeds of 150.

| Simulated MB/s | Before, one seed | Now, three seeds | `fanout` before | `fanout` now |
|---|---|---|---|---|
| Link rates configured | 576 | 919 to 921 | 961 | 967 to 971 |
| Not configured | 756 | 895 to 918 | 980 | 949 to 957 |

**Cost.** `fanout` shares the controller. It had kept such uplinks full by sending 5 to 6 bytes for each byte, and now sends 3.3. With no rates configured that costs it 3%, and with
half the cluster and 150 to 256 KiB it cost 4 to 8%, on one seed. Switches that give offers no priority weaken the bound. No message changed. Real machines were not measured.

With 24 servers and 200 KiB, on two seeds, `fanout` fell from 487 to 452 MB/s. Faster growth on lossy paths, a bound of 10%, and tolerating 8% more loss gave 458, 465 and 468, each with more repairs.
None won the loss back, so none was kept. There the default transport has 93% of what `fanout` has now, but 86% of what it had.

[One tolerance for all ports behind a shallow buffer](bug-ports-share-an-uplink-unequally.md) later raised `fanout` there to 461 MB/s. **The rest is still open**, and only more loss has bought any of it:
3.27, 3.40 and 3.65 bytes sent for each byte gave 446, 461 and 471 MB/s. The last is over the 15% of repairs that the test below allows. `fanout_fills_uplinks_with_shallow_buffers` in lab/sim/tests/routing.rs passes with [the clocked window](../../decisions/clocked-window.md).

With processes on the relay, 12 servers and 100 Mb/s links, one run of 7 s each on a busy machine, in MB/s:

| | b1c0774 | Now | `fanout` at b1c0774 | `fanout` now |
|---|---|---|---|---|
| Full uplinks, 512 KiB | 20.8 | 19.8 | 17.6 | 19.4 |
| Full uplinks, 128 KiB | 8.5 | 12.9 | 18.1 | 15.1 |
| 5% loss and 2 ms of jitter | 4.3 | 14.3 | 8.6 | 8.5 |

In the simulator, `fanout` has a mean of 18.4 MB/s on twelve seeds of the second row, both before and now.
[Still smaller buffers](bug-ports-share-an-uplink-unequally.md) are open.

**Test.** `scripts/repro/transport/congestion-collapse-shallow-buffers`, and `overflow_that_shows_no_delay_causes_no_collapse` and `repairs_by_unicast_do_not_hide_that_multicast_is_throttled` in the transport's tests.
