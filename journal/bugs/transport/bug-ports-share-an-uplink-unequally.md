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
| 48 servers, 128 KiB, no `link_mbit` (`fanout`: 66) | 53 | 52 to 80 | 4.8 s | 3.9 s |

No write starved on those 16 seeds of the first row, against 8 of 12 before. After other changes to the writer, one does on seed 5.

**Cost.** Ports that have found a buffer shallow keep it overflowing, at 10 to 20% loss, for as long as the uplink stays full. If heavy loss of another cause lasts 0.7 s, they do that to a buffer of eight packets too.
Simulated goodput is no lower there, but repairs are then a third of the writers' bytes in place of 4%. No message changed.

Real processes were measured in network namespaces: 8 servers, and 8 writers with no bound behind one uplink of 60 Mb/s. Each row is one run of 10 s on a busy machine, with both builds side by side.

| The uplink's queue | 881a991: MB/s, longest write, loss | With the fix |
|---|---|---|
| 8 packets, no priority for offers | 4.5, 4.2 s, 34% | 5.0, 2.9 s, 16% |
| The same with `fanout` | 2.5, 5.2 s, 77% | 2.5, 5.4 s, 31% |
| 32 packets, no priority | 5.0, 2.7 s, 20% | 5.9, 2.5 s, 13% |
| 100 packets, no priority | 7.2, 2.7 s, none | 7.2, 2.1 s, none |
| 8 packets | 5.6, 3.6 s, 9% | 5.1, 2.9 s, 12% |
| 8 packets, after 1.5 s of 20% loss | 5.9, 2.8 s, 7% | 5.5, 2.3 s, 12% |
| 16 packets, after the same | 6.1, 2.9 s, 4% | 6.1, 2.2 s, 9% |
| 8 packets, 24 writers, two runs of 25 s | 5.1, 8.0 to 9.6 s, 3 to 5% | 4.4 to 4.5, 7.8 to 8.6 s, 15 to 19% |

So with 8 packets the fix costs about a tenth of the goodput, which stays well over `fanout`'s ceiling of 2.5 MB/s. A third run of the last row, with the fix alone, gave 3.7 MB/s, 12.8 s and 25%.

| Tried | Result |
|---|---|
| Unicast whenever three ports are twice as quick as the group | `fanout`'s goodput, and as many starved writes. |
| A tolerance that follows the port's own recent loss | 6 seeds of 8 still starved. |
| Twenty times the additive increase | No promise broken on 24 seeds of the first row, but [narrow uplinks](bug-narrow-uplinks-fall-below-unicast.md) fell under 90% of `fanout`. |
| Shallow at once, or after 0.6 s with a longer memory | The burst of a cold start set it off behind buffers of eight packets. |

**What that left, before the clocked window.** Until the loss is heavy, which takes seconds from a cold start, the ports still differ severalfold. Now and then a writer waits 4 to 6 s.
A write to six ports also needs all their shares at one moment, while its writer's later writes take each as it comes free. That seems to be what held that write to two pieces a second, and it is not mended.
That wait has no bound, and needs no small buffer. With 6 servers whose ports are full, and 3 writers with 12 writes each, one of the first writes waits until the load ends: 12.8 s of 12 on 23 simulated seeds of 24,
and 40.8 s of 40 on 4 of 4. Buffers of 4 MiB and uplinks of 1 Gb/s change nothing, and 97fe7f1 does the same. With 8 servers, 4 seeds had no write over 3 s.
In a trial, a write to over three ports that waited for its pace kept later writes off those ports. Then 7 seeds of 8 broke no promise, 5 had no write over 2.3 s, and the worst had one of 9.7 s.
So that is most of the cause. The trial was run on no other workload, and is not in the code: one slow port could then hold up all of a writer's writes.
`fanout` gains more from the fix than multicast does: in the first row it went from 18.4 to about 22 MB/s, so multicast has 85% of that.
The third row gives 0.97 to 1.25 of `fanout`'s goodput on 15 seeds of 16, and 0.82 on the other. `tiny_buffers_on_narrow_uplinks_leave_nine_tenths_of_the_goodput_of_unicast` shows the first row, and passes with [the clocked window](../../decisions/clocked-window.md).

**Test.** `tiny_buffers_and_unknown_rates_leave_nine_tenths_of_the_goodput_of_unicast` and `no_write_starves_behind_tiny_buffers_once_the_ports_have_settled` in lab/sim/tests/routing.rs.
`no_writer_starves_behind_full_uplinks` and `no_write_starves_behind_tiny_buffers` pass with the clocked window. They were expected to fail before it.
Their first workloads showed it on so few seeds that one more round trip in the log hid it on 71 and 126. Their next ones showed it on 8 and 2 of the first 12 seeds. Changes of timing then hid the second test's on all its 96 cases,
with nothing mended: 12 servers still starve a write for 13 s now and then, with chunks of 1 MB and a longer load. So that test now begins with the 6 servers above.
Each test goes on to its earlier workloads, on all 48 seeds, once the present one passes. Until then, two ordinary tests run those on 2 and 8 seeds: one seed of the first takes 16 s.
