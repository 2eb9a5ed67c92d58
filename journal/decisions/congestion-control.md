# A congestion controller that passes on every seed

[The clocked window](clocked-window.md) has replaced this controller.

Figures are from `crates/transfer/tests/network`, in virtual time, unless they name real processes.

## The problem

The transport's tests had only ever run on seed 1. On seeds 1 to 20, with the same limits, five of them failed:

| Test | Failed on | Cause |
|---|---|---|
| A full uplink | 9 seeds: repairs up to 5.8% against 5% | The controller oscillated. |
| First light at an MTU of 1,500 | 3: a wait of 625 ms against 300 | The controller took chance loss for overflow. |
| A cold writer | 11: 295 ms against 200 | It waited out each pause of its sweep before it believed that a group was silent. |
| A keeper whose claims are stuck | 1: 526 ms against 500 | The keeper was chosen again until the writer had no hedges left. |
| Slow disks | 1: Jain's index 0.87 against 0.9 | Free memory went to whoever asked first. |

Traces showed one fault behind the first two. The old controller ([credit.md](credit.md)) cut its capacity by an eighth in
*every* lossy sample, and regrew it exponentially. Behind an uplink, ports that should each have had 3 MB/s spread from 1.3
to 44, and a multicast obeys the lowest. On idle gigabit ports with 1% loss and no overflow at all, capacities fell to 20 MB/s.

## What replaced it

Additive increase and multiplicative decrease, with a small step for each packet lost beyond a tolerance.
[../docs/internals/transfer.md](../../docs/internals/transfer.md#credit) has the rules. The response to a standing queue is as it was.
It is not shorter than the old code, but each of its parts is a known one.

| Mean or median MB/s, and repairs in the worst run | Old | New |
|---|---|---|
| Full uplink, six wide (limits: 20 and 5%) | 20.5, 5.8% | 21.6, 4.0% |
| Full uplink, default transport | 44.6, 4.9% | 45.4, 4.2% |
| Gigabit ports behind uplinks whose buffer holds 0.3 ms, two seeds | 300, **61%** | 422, 10% |
| Collapse with 1% random loss, link rates configured, two seeds | 170 | 174 |
| The same with 3% | 122 | 125 |
| 1% and 3%, link rates not configured | 175, 140 | **139, 46** |

The last row is the price. On a busy 100 Mb/s port packets always wait, so unless its rate is configured, random loss looks like overflow. We
chose to err that way, because the other error feeds on itself, as the third row shows.

## What we tried

These are steps on the way, each on two to four seeds, and each against the version before it.

| Tried | Result |
|---|---|
| No additive increase | Six wide 19 to 20 MB/s: ports that the cold start had cut most stayed low. |
| Damping by the trend of the mean delay | Nothing at a gain of 0.1, and worse above. |
| Slower changes to the overbooking (kept) | 20.8 to 21.6 MB/s. Intervals of 12 packets are mostly noise. |
| The path's own loss as the least of recent windows, with no use of delay | Up to 141 MB/s at 3% random loss, but repairs of 8.6% behind the uplink. |
| A threshold for waiting that grows with the base delay | 151 MB/s at 3% random loss, but repairs of 50% behind 400 Mb/s uplinks. |
| A threshold for busy that grows with the loss | Repairs of 63% with the shallow buffer. |
| Delay against the transfer's own luckiest packet | Little gain for more state. |
| Growth for each packet, with no bound in time | Thousands of overflow drops at an MTU of 1,500. With the bound, none. |

**A wrong guess.** We set the threshold for busy at half of the packets, and the model agreed. Real processes on a loaded machine
did not: full-uplink.toml sent 1.32 and 1.43 bytes for each byte written, with violations (the old controller sent 1.82, also with one). We think that
such hosts read offers late, so that data seems early and overflow passes for the path's own loss. At 35% one run sent 1.06,
with no violation. Taking an offer's time in the socket off its delay, as is done for data, should be the real cure.

## Herding

Writers that all take the best few of a dozen servers, by the same reports, all take the same ones. Fewer choices would bound
that for unicast, but not for groups, which need their eight choices to keep up with `fanout`. So each writer counts its own copies,
and a server costs more from 1.4 times the mean on. A bound that every writer keeps holds for their sum, and needs no reports.
With one disk in twelve much quicker than the rest, the busiest server takes at most 1.5 times the mean over 40 seeds.
It costs the default transport about 0.5% on the collapse workload.

## Slow disks

Making every writer ask a busy server equally often changed nothing (Jain's index 0.90 at worst). So the server decides: while
chunks find no room, it is busy to a writer that has more than an equal part of the disk's queue. The worst of 16 seeds is 0.98.

## Heavy random loss after faults

`every_write_ends_after_any_mix_of_faults` then failed on 3 of 1,200 cases, all with 20% loss and three or four servers. We timed
how long the backlog takes to clear in the 640 cases of seeds 1 to 56 that have that loss and at most six servers. The limit is 4 s, of
which a fault that is still running may take 1.5 s. Traces showed two causes.

- **A port that is far down learns slowly, because its memories were counted in packets.** A slow link left it at 1 MB/s and busy. It stayed
  busy for over a second after the link was mended, and meanwhile took its own loss for overflow and fell further. Then every lossy
  interval stopped its growth. Now the fraction that waited also forgets in 0.1 s, and loss with no queue cuts the limit but does not stop its growth.
- **A writer that needs every server waited for probes that were 640 ms apart**, of which a third were lost. One waited over 2 s for
  a healthy server. While it has fewer than three usable servers, it now repeats an unanswered probe after 50 ms.

| Seconds until the backlog is gone | Mean | 99% | Worst | MB/s behind shallow buffers |
|---|---|---|---|---|
| Before | 1.66 | 4.4 | 5.6 | |
| Probes repeated | 1.53 | 4.3 | 5.7 | 437 |
| And the two changes to the controller (kept) | 1.38 | 3.1 | 3.6 | 426 |
| And a limit counts as used up to twice the rate | 1.29 | 2.9 | 3.2 | 389 |
| And a prior of 32 packets for the path's own loss | 1.22 | 2.9 | 3.1 | 376 |

The last column is the collapse workload for 2.5 s on gigabit ports, with uplinks of 4 Gb/s and 150 KiB for each switch, on two seeds. The last two rows
buy time by believing sooner that loss is random, which is the error that feeds on itself, so we left them out. That workload is
already bad, as [bugs-found.md](../bugs/bugs-found.md) records. Nothing here helps the busy 100 Mb/s port with 3% loss and no configured rate.

**A wrong guess.** After these changes, two seeds of the burst at 204 receivers overflowed a port, and we blamed the quicker growth. The trace showed a
port whose shares were at their floor while it was flooded: writers had left it out. That is an older fault, also in [bugs-found.md](../bugs/bugs-found.md).

## Measuring the port's rate did not help

A port of unknown rate cannot tell the wait at its own link from a queue upstream. We estimated the rate from the closest 5% of arrivals, and used it
where a configured rate is used. At 3% random loss the collapse workload then gave 53 to 60 MB/s on four seeds, far from the old controller's 140, and with no
loss it fell from 182 to 176. We removed it, and did not find out why it failed.

## Credit bounded a fast writer

`larkspur-outage.toml` caught up in 7.16 s, against an aim of 7. A trace showed 74 statuses for each chunk: 38 renewals of credit, 20 changes of the share, and the rest
first answers and steps. We tried these on 300 servers and 32 writers with a backlog, on one seed.

| | GB/s |
|---|---|
| Before | 29.2 |
| Hold news of the share back if a renewal is near | 29.8 to 30.4 |
| Renew when a fifth is left, not a third | 27.9 |
| **Grant three quarters of the socket's buffer, not half** | **32.5** |
| Grant all of it | 31.6 |
| Three quarters, and news held back | 32.2 to 33.2, with over ten times the overflow drops |

Renewing later saved statuses and still lost, so the writer was waiting for credit as well as reading it. The buffer's size already leaves out the kernel's own records, so half was
cautious twice over. At full size, seeds 11, 12 and 13 now catch up in 5.78, 5.81 and 5.90 s, with the same processor costs as the 7.16 s.

## Why nack-burst.toml is slower on the relay, and a fix that we did not keep

The simulator shows no difference from commit fcad07b (188.8 against 189.6 MB/s), and the transport's tests show none from processes that stall for up to 10 ms. So we traced
every interval of every server in a real run. Writers' links bound this workload, and the ports are about a third used. Yet **the median rate limit was 7.3 MB/s on links
of 12.5**, with no overflow at all, and for 57% of the time a port's share was under the 6 MB/s that a writer could send. A write goes at the least share of its members. There were two causes:

- **Outages pass for overflow (61% of all that was cut).** The hosts' jitter makes a port count as busy for 91% of the time. Each outage of 2 ms then costs up to three losses for each transfer,
  against a budget of 0.6. A limit that is busy and not in use grows again only after a second with no congestion, and the outages come twice a second.
- **Stalls pass for standing queues (39%).** At an MTU of 1,500, two intervals can be four bursts and 8 ms. One delay upstream covers both, and the limit becomes the rate of that moment.

Commit `f2fd5ab` ignores one loss event after 512 packets with none, and asks a queue to stand for 20 bursts or 100 ms. That raised the median limit to 12.5 MB/s. It made one seed of the burst test flood a port,
which commit `63b140c` mends ([the bug](../bugs/bugs-found.md#a-port-that-overestimated-its-capacity-was-flooded)). Together they pass the transport's tests on 20 seeds, and 300 simulator seeds.

These are all the runs at full size, of 12 s on tmpfs, in the order in which they ran. The machine's 32 cores had a load of 45 to 100 from other work, which changed from run to run. Only fcad07b's binary is thought to have had
link-time optimisation, and some of the others wrote a trace.

| | MB/s | p99 in s | Narrowed |
|---|---|---|---|
| Commit fcad07b | 164, 169, 172, 150, 144, 156 | 2.1 to 2.5 | 67 to 72% |
| The present controller | 163, 153, 147, 156, 144, 163, 153, 174 | 2.4 to 3.3 | 63 to 68% |
| Isolated loss ignored | 172 | 2.3 | 57% |
| Queues must stand longer | 168 | 2.8 | 56% |
| Both | 176, 164, 164, 136 | 2.3 to 2.7 | 20 to 42% |
| Both, and the flood mended | 128, 122, 130, 128, 147, 154, 173 | 2.2 to 3.1 | 12 to 39% |

**We removed it.** The first runs were the best that we had seen, but in four pairs of runs the last row gave 128, 147, 154 and 173 MB/s against the present code's 156, 163, 153 and 174. Its p99 was shorter in the last three, as the machine grew calmer. Our guess is that the false limits do some good by accident. They make writers narrow,
which halves the packets that 204 servers must wake for, and so helps a host that is short of processor time. We did not separate that from the effect of mending the flood. With 72 servers and
12 writers, fcad07b, the present code and the last row all gave 66 to 68 MB/s in two runs each, so the gap shows only when the cluster crowds its host.

The present code also took 60 to 77 CPU seconds per GB against fcad07b's 50 to 58. We do not know how much of that is the difference in the builds. The next step is to compare the rows on a quiet machine, with equal builds.
