# Levelling ports by what their writers get elsewhere

## The problem

[Four fixes](../bugs/transport/bug-ports-starve-and-writers-herd.md) had chosen their constants with the tests in view. On seeds 101 to 108, which nobody had looked at, `a_full_uplink_that_no_receiver_sees…` failed twice,
and `random_loss_does_not_cut_the_rate` passed by 1 MB/s. Most of these troubles had one root. The law multiplies, so ports that see the same prices drift apart, and a port could only guess that it was the starved one.

## The decision

A writer knows. Each offer now tells the share that ports usually grant it, and a port accepts a higher price by the logarithm of how far it is behind that, from −0.3 to 1.
The bonus for long pauses under heavy loss went, with the second factor for jitter and the floor under the smallest windows. A writer that lies moves a port's price within those bounds, for all its writers alike.

## What each change gained

All is simulated, on seeds from 101, with three to eight seeds a figure. *Starving* is the 128 writers of `no_writer_starves…`. Waits are the mean of the seeds' longest.

| Change | Case | Without | With |
|---|---|---|---|
| The pull, in place of the bonus for pauses | Starving | 3.8 s | 2.9 s |
| The pull, with a flat accepted price of 1.35 | 03 | 2.4 s | 1.6 s |
| | stress 01 | 18.0 MB/s, 1.4 s | 19.4 MB/s, 0.7 s |
| Half the pull, together with weights by age (below) | `random_loss…` with stalls, the worst seed; 216 is the limit | 217 MB/s | 231 |
| Turns begin at shorter pauses | 256 writers, the worst seed | 8.7 s | 6.4 s |
| One factor of 1.7 to 1.75 for jitter | `a_full_uplink…`, repairs | 5.1% | 4.7% |
| Smallness counts by its square, from a higher base | 10 | 18.5 MB/s | 19.3 |
| The pull | `tiny_buffers_on_narrow_uplinks…`: `fanout`, and multicast | 22.2, 21.0 MB/s | 23.6, 21.3 |
| Two racks' repairs are not merged into a multicast | The same, multicast, which must get nine tenths of `fanout` | 21.3 MB/s | 21.8 |
| | 04 | 20.3 MB/s, 1.73 bytes a byte | 20.9 MB/s, 1.96 |
| The load leaves out delay that jitter explains | An idle cluster with 10 ms of jitter: six wide | 19% | 87% |
| | With 5 ms | 85% | 99% |

## What failed

These were settings of a working copy, and have no commits.

| Tried | Result |
|---|---|
| The pull in place of the bonus for small windows | 256 writers fell from 6.6 to 4.4 MB/s. Their packets come at random, so the part that waits equals the load, and the price for waiting caps it. |
| A writer's weight grows with its oldest write, fourfold from 0.5 to 2 s | Case 14 fell from 2.6 to 2.4 s, and starving from 1.31 to 1.20 bytes a byte. But behind three voters' links of 2 Mb/s, 8 seeds of 12 lost their majority, against none. We dropped it before we found [a likely cause](../bugs/transport/bug-repeats-fill-a-slow-listeners-link.md). |
| Turns on every full port, now that all order them by age | Case 01 fell from 22.8 to 21.0 MB/s. |
| No doubt of a new writer's floor, and no standing delay | 128 writers sent 1.26 bytes a byte, against 1.18. |
| A random wait four times as long before a NACK | `nack-burst` fell only from 1.71 to 1.63 NACKs a lossy transfer. Suppression is not what bounds that figure: a transfer lasts 0.7 s or more, and a burst comes every 0.5. |

## Constants

Besides those above, these went: the second table of writers' latest data, the four bounds on a status's size (it is now measured), and a dozen values that had two names or follow from others.
The crate has 141 outside its tests, where it had 164, and the aim was 100. Nearly all that are left bound a queue, or belong to a rule that a test of a past bug needs.
