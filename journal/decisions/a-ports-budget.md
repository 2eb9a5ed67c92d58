# A port's budget, and the depth of its buffer

## The problem

[The clocked window](clocked-window.md) got 94% on the matrix, whose flat-out cases have no port over 1 Gb/s. On cases that `scripts/draw-cases` draws, seeds 1001 to 1032, it got
84% on average, 65% at the tenth percentile and 33% at worst. Some writers sent 2.5 bytes for each byte.

We counted what reached the ports, and timed each write's stages. Then we plotted one port's arrivals, losses, crowd, share and queueing over 40 ms. That showed four things.

1. **The law oscillated.** In case 1016 the share swung between 80 and 480 MB/s every 10 ms, and the port was in turn overflowing and half idle. Each packet moved the window by a part of
   *one writer's* window, so ten writers made ten times the gain. A queue of four round trips absorbs that. This buffer held 0.4 of one.
2. **The law ignored the queue that there was.** The delay rose cleanly from 0 to 500 µs before each overflow, and cost next to nothing.
3. **Half of that delay was no queue.** A run is timed when all of it has come, and the floor is that of a single packet. An idle port of 2.5 Gb/s showed 350 µs.
4. **Repairs waited longer than the data took.** From a write's last new piece to its last repair took 5 to 30 ms, at a round trip of 1 ms. A keeper waited up to 24 round trips so that another's NACK might
   spare its own, although overflow takes other pieces from each keeper. The repairs then queued behind the writer's older writes.

## The decision

[transfer.md](../../docs/internals/transfer.md#credit) has the rules.

- A port divides one budget among the writers that are sending now, so the sum of their shares no longer follows the crowd.
- It learns its buffer's depth from the queueing behind gaps that are too long for chance, and aims at half of that. The gain is then 5% a round trip for all writers together.
- It takes the time to cross the links off each run's delay.
- A keeper that loses packets all the time asks at once, and says so. The writer repairs it alone, before any new data.
- Where one beamline writes, a write that is over a second old weighs more, by the cube of its age, and gets up to twice the usual share.

Like SIRD, this schedules the link that one receiver owns, and reacts to the links that receivers share. Homa, NDP and EQDS grant each byte to one sender at a time. A transfer here needs three ports
at the same moment, and [turns on every full port](one-judge.md#what-failed) lost 11 points for that reason. So the budget is still spent as paces and windows, and unasked prefixes still pass only through the pace.

## What each change gained

All figures are simulated, one run each, over 0.3 s or a sixth of the case, after the warm-up. They are mean shares of the ceiling on the hardest cases of seeds 1001 to 1040, so they are lower than a full set's.
A case moves by about a point by chance, and case 32 by ten. The variants were switches in a working copy.

| Change | Cases | Before | After |
|---|---|---|---|
| No random wait before a NACK | 19, with the old cost of control bytes | 74.9 | 78.7 |
| Repairs by unicast and first, and shorter waits for a lost tail | the same | 78.7 | 80.0 |
| The budget is divided by the present crowd | 19 | 83.0, and 1.23 bytes a byte | 83.6, and 1.20 |
| A gain that does not grow with the crowd | 11 | 82.0 | 82.7 |
| A target of 0.6 of the depth, and a cut for each overflow | the same | 82.7, and 1.20 | 83.2, and 1.14 |
| The time to cross the links is taken off | 1004 | 87 | 91 |
| All of these, with trios only | the 11 drawn cases of one trial | 73, and 1.75 | 85, and 1.19 |

The law's changes mostly turn waste into headroom. In case 1039 the goodput rose from 95% to 99%, and the bytes sent for each byte fell from 1.99 to 1.22.

### Age

These runs lasted 7 s after the warm-up, or the whole case. The budget alone had already cut the longest wait of case 48 to 1.4 s.

| | Equal parts | By age |
|---|---|---|
| Case 28: longest time with nothing settled; share | 4.6 s; 98% | 3.6 s; 95% |
| 256 writers behind one uplink, four seeds: MB/s of 7.4; longest wait | 6.2 to 6.4; 5.2 to 6.0 s | 6.7 to 6.8; 4.3 to 4.6 s |
| Fault seed 7011000 | a stall of 5.3 s | none over 4 s |

The first version starved about one writer in 200 for the whole run. A keeper that had all the data told a last share for a writer of no age, a sixteenth of the usual one, and that share paced the other keepers' repairs for ever.
Such a writer is now told at least half of the usual share. The same floor for every writer lost the gain: 6.0 to 6.4 MB/s.

The table's runs had no bound on an old write's share. Packets then overflowed on 1 of 60 seeds of `a_port_that_overestimates…`. With a bound of three times the usual share they did on 1 of 120, and with no weight for age on none of 120.
A bound of two gave none of 180, and kept 6.6 to 6.8 MB/s for the 256 writers. We did not trace how the queue builds, so a rare overflow may remain.

`a_full_uplink_that_no_receiver_sees…` allows 5% of repairs, and one seed reached that. With most of the new rules switched off it still had 4.8%. Raising the price of having waited from 2.9 to 3.3 gave 4.4%.

## What failed

| Tried | Result |
|---|---|
| A price for the recent share of overflow, with a memory of 256 packets | It gained 4 points over the old law, but it lags, and so feeds the oscillation. |
| Tolerating more overflow | No gain at 1.4 bytes a byte. With the old cost of control bytes, the servers' loops filled with NACKs and statuses, and case 1024 fell to 41%. |
| A budget that never follows the crowd | 82.0 against 84.1. Behind one uplink, a port with more writers should get more. |
| Leaving transfers that are about to end out of the crowd | Nothing beyond chance. Measured against the present window, it fed on itself: case 1024 fell to 53%. |
| Growing by the port's idle time | 77 against 83, but that trial clamped only the growth, so it is no fair test. An uplink's idle time cannot be seen anyway. |
| Charging a transfer by the sum of its three ports' prices, for proportional fairness | 83.4 against 84.1. |
| Bursts of at most 16 kB | Case 1022, with 37 kB of buffer a port, rose from 68% to 79%. Case 1024 fell from 88% to 50%, for want of processor time. |
| Batches of 2 ms of the share | Case 1028 rose to 98%, and case 1035 fell from 93% to 64%. |
| Cutting for overflow behind a deep queue too | At a round trip of 50 µs and a queue of 2 ms, a cold start cut some ports to nothing, and Larkspur's p99 was 377 ms. |
| Bounding the budget before the queue slows it | Two fast writers fell from 267 to 244 MB/s. |
| Pacing a unicast repair by its own member alone | Repairs rose from 4.6% to 5.0% behind a full uplink, six wide. Its gain was never measured alone. |
| A rate of gaps that starts at zero | At 80% random loss a new port took its first gaps for overflow, and a chunk of 4 MB took over a minute. |
| Weighing by the square of the age, from half a second | Case 28 waited 3.75 s, and case 48 lost 1.6 points that it had no need to. |
| The shallow gain for windows of a few packets | Repairs rose from 10% to 16% in `overflow_that_shows_no_delay…`. |

## Wrong guesses

- That the law's constants mattered. Ten settings of them gave 83 to 84%, until the plot showed the oscillation.
- That waste costs goodput. Loss in front of the bottleneck costs it nothing: case 1001 got 100% at 1.58 bytes a byte. What costs is the idle time between two overflows, and the wait for repairs.

## What is left

- A port with few writers idles when each of them is held back by one of its other two ports. That leaves about 90% in cases 1004 and 1016. A better choice of servers could mend it, and no law at one port can.
- A buffer of one or two bursts overflows at any load. The server should choose the length of bursts, by its depth and its processor time.
- Closed loops of small chunks, such as 1025 and 1038, spend half of each write waiting for the log.
- A gap of one packet is never taken for overflow, so ports with jumbo frames and windows of a packet keep the old law. Matrix cases 04 and 06 still send 2 bytes a byte.
- Beside greedy neighbours, a modest beamline's chunks wait for every batch that a disk's threads have begun. That can be eight chunks of 9 MB. The server should begin fewer of a greedy beamline's while a modest one writes. That was not built.
- Three cases of the family `neighbours` lost no frame, with a p99 of 3.2, 3.5 and 8.2 times the calm one. The last is behind full uplinks. In an earlier draw with full disks, the modest beamline lost 1,039 frames, with a buffer of 0.12 s.
- With the bound on an old write's share, the whole of case 28 gets 96%, but four times a writer still has nothing settled for 4 s, and one write takes 9.8 s. Case 48 gets 99% and keeps every promise.
- No full set has been run on fresh seeds yet.
- The weights for beamlines are unchanged, so a newcomer still has its head start on a port that is always full.

## The rules in detail, as of 0.3.0

Servers clock their writers. It needs no priority, no configured rates and no ECN. The journal has the measurements for [the law](clocked-window.md) and for [the budget](a-ports-budget.md).

- A **window**, per transfer. A status names the newest data that has come, and how many bytes may be under way beyond it, repairs included. Any window lets one packet go. A window of 0
  says that older transfers go first, and a port with room lets more run, so waiting for several members cannot deadlock. If a whole window is lost, the writer asks, and sends single packets only as it is answered.
- A **share**, per writer: the pace for all that it sends to this port, small chunks and prefixes included. It is a window in each round trip, so under one packet the window becomes a pause.

A server keeps one **budget** (`receiver/controller.rs`), and divides it by weight among the writers that are sending. A crowd that lasts 50 ms moves the budget itself. Each packet has a **price**.
For each unit by which that is off the accepted price, usually 1 to 1.3, the budget moves 2% a round trip for each writer.

A gap that is too long for random loss is **overflow**, and the queueing behind it is the buffer's **depth** (`receiver/overflow.rs`). While that is under four round trips, overflow cuts the budget by 0.3 of the lost bytes,
and the price moves it only 5% a round trip in all. Under two round trips, the port reports a load of at least 75%. The depth grows by a factor of e in each 0.2 s with no overflow.

| A packet that | Costs |
|---|---|
| queued | 1 for about four round trips of queueing, or for half the depth. Large windows pay more, and 11% of loss doubles the price |
| waited at all, while more data is lost than offers | up to 3.3. This keeps buffers of a few packets from overflowing |
| was lost | 0.25 more than is accepted, so random loss cuts next to nothing |

Queueing is how much later a packet came, by its stamp, than its writer's quickest, less the time that its burst takes to cross the links (`receiver/path.rs`). A difference in the clocks' speeds is learnt from offers and polls.
So a rack's uplink is found just as a port is. Data that another writer's has overtaken by 16 round trips was in a queue of its own, and narrows only its own writer's window.

- The shares together stay within twice the port. Each stays within 1.5 times what the fastest writer uses, or three times at the start and on a calm path of over 600 MB/s.
- The budget grows ever faster while nothing queues. A port starts at its configured rate, or 12.5 MB/s, and does so again after half a second with no writer. While it starts from that guess, it grants at least what has lately come with no queue, and tells writers that pause between bursts whenever the share has doubled.
- A port accepts a higher price if it sets its writers' pace, if its window is very small, and if it grants less than their other ports do, which their offers say. That levels the ports behind one uplink.
- A transfer is granted two windows and a packet, within its part of three quarters of the socket's buffer. A fast server whose socket stays far from full shares out 12 ms of its data instead. If that would leave each under 300 kB, only the oldest run, 32 at least. While the path is calm, it also gets 20 ms at its pace, so statuses are few. Otherwise it gets as long as the hosts have lately stalled.

All that a writer emits passes one token bucket: 98.5% of its bound, at most 192 KiB deep, with 16 KiB
of debt for control packets. While even the newest data that any server has came late, the writer takes its own link for the bottleneck,
and neither gives up nor repairs what may still be waiting there.
