# Ports share a full uplink unequally (partly open)

**How it showed.** On `full-uplink.toml` with 256 KiB for each switch, a few writers had nothing settled for over 4 s, on about half of the seeds.
With 128 KiB and no `link_mbit`, goodput was about 80% of `fanout`'s. With 128 KiB, 12 servers and uplinks no faster than one port, some writes took over 10 s.
The fixes for [bug 73](bug-73-congestion-collapse-shallow-buffers.md) and its kin had made that more common: 9 simulated seeds of 12, against 3 before.

**Cause.** Two ports behind one uplink lose the same part of their packets, but did not tolerate the same part. The faster one put its packets' waits down to its own load, so it was not busy, and
tolerated 7% or more. The slower one was busy, and tolerated 1%. So one settled at 10 MB/s and the other at 0.8. A half with one port of each kind then started afresh on a whole group,
which could have slow ports alone.

**Fix.** Loss that stays 4% above the offers' for 0.7 s shows a *shallow* buffer. Delay then counts for nothing: every port tolerates 10%, and the additive increase is ten times as large, so the limits come together.
A write that leaves a half goes to the three best ports by unicast, if its writer's link has room.

| Simulated, 4 to 16 seeds | MB/s before | After | Mean of the longest write, before | After |
|---|---|---|---|---|
| 12 servers, 128 KiB | 15.5 | 18.7 | 10.3 s | 3.3 s |
| 48 servers, 256 KiB | 81 | 91 | 8.5 s | 3.3 s |
| 48 servers, 128 KiB, no `link_mbit` (`fanout`: 66) | 53 | 58 to 74 | 4.8 s | 3.9 s |

No write starved on those 16 seeds of the first row, against 8 of 12 before. After other changes to the writer, one does on seed 5.

**Cost.** Ports that have found a buffer shallow keep it overflowing, at 10 to 20% loss, for as long as the uplink stays full. If heavy loss of another cause lasts 0.7 s, they do that to a buffer of eight packets too.
Goodput is no lower there, but repairs are then a third of the writers' bytes in place of 4%. No message changed. Real machines were not measured.

| Tried | Result |
|---|---|
| Unicast whenever three ports are twice as quick as the group | `fanout`'s goodput, and as many starved writes. |
| A tolerance that follows the port's own recent loss | 6 seeds of 8 still starved. |
| Twenty times the additive increase | No promise broken on 24 seeds of the first row, but [narrow uplinks](bug-narrow-uplinks-fall-below-unicast.md) fell under 90% of `fanout`. |
| Shallow at once, or after 0.6 s with a longer memory | The burst of a cold start set it off behind buffers of eight packets. |

**Still open.** Until the loss is heavy, which takes seconds from a cold start, the ports still differ severalfold. Now and then a writer waits 4 to 6 s.
A write to six ports also needs all their shares at one moment, while its writer's later writes take each as it comes free. That seems to be what held that write to two pieces a second, and it is not mended.
`fanout` gains more from the fix than multicast does: in the first row it went from 18.4 to about 22 MB/s, so multicast has 85% of that.

**Test.** `tiny_buffers_and_unknown_rates_leave_nine_tenths_of_the_goodput_of_unicast` and `no_write_starves_behind_tiny_buffers_once_the_ports_have_settled` in crates/sim/tests/routing.rs.
CI expects `no_writer_starves_behind_full_uplinks` and `no_write_starves_behind_tiny_buffers` to fail.
