# Links that slow down, chains that lose packets, and servers that were deaf

All figures are simulated with the Zen 3's costs, one run each, on congestion cases of `scripts/draw-cases`. They are shares of the ceiling, and move by about two points by chance. A *u* marks a case with no multicast.
Trials are about half of a case unless they say otherwise. The variants were switches in a working copy.

## The problem

Cases 5048, 5065, 5069 and 5070 were [the only ones of forty under 80%](../runs/after-the-worst-cases.md#drawn-cases), and chains made each worse.
We first ran them with processors ten times as fast. Then we printed each write's members and stages, each NACK, and one port's state at each run.

| | 5048 | 5065 | 5069 | 5070 | 5048u | 5065u | 5069u | 5070u |
|---|---|---|---|---|---|---|---|---|
| As they were | 63 | 78 | 69 | 77 | 28 | 72 | 46 | 63 |
| With fast processors | 68 | 95 | 88 | 89 | 47 | 92 | 71 | 73 |

So 5048 suffers from its slow link, and the others mostly from their writers' event loops, which were 86 to 99% busy.

## 1. A port took most of a second to find that its link had slowed

In 5048 one link falls to 60 MB/s. Its port went on reporting what had arrived in the last 0.2 s, so it still said 200 MB/s a quarter of a second later. Its budget needed 0.7 s.
The law's quick cut applies only while no loss is remembered, and a loss is never wholly forgotten. Writers meanwhile chose the port, and its queue overflowed.
Writes to other servers then waited 100 ms after their data had come. With a priority class they did not, so we take it that the log's streams were lost in that queue.

While a long queue stands, what arrives is all that the path carries. **If that is under a third of the usual for 5 ms, the budget and the mean of arrivals fall by the same factor at once** (`receiver/slowdown.rs`).

| The second after the link slows | 5041 | 5048 | 5055 | 5080 | 5041u | 5048u | 5055u |
|---|---|---|---|---|---|---|---|
| Before | 81 | 63 | 92 | 86 | 73 | 35 | 87 |
| Under any long queue, arrivals are bounded by their mean over 10 ms | 86 | 85 | 94 | 88 | 78 | 42 | 91 |
| That, and the quick cut despite loss | 86 | 85 | 93 | 89 | 79 | 90 | 92 |
| That bound, and a budget of at most four times the capacity | 86 | 85 | 90 | 90 | 79 | 94 | 91 |
| The bound on the budget alone | 81 | 63 | 91 | 86 | 73 | 37 | 89 |
| One cut, after a spell of 20 ms | 81 | 63 | 92 | 87 | 73 | 62 | 87 |
| After 10 ms | 85 | 63 | 94 | 86 | 80 | 92 | 92 |
| **After 5 ms** | 86 | 88 | 94 | 87 | 79 | 94 | 92 |

The bounds did as well, but they act at every full port, and one late packet after a host's stall would have cut the mean to nearly nothing. The cut with a spell of 10 ms fired four times in ten cases, each of them a case with a slowed link.
A host that stalls gives up its queue in bunches, so a spell with a long pause does not count. That guard was added after the table, and real hosts have not tested it.

## 2. Balance drove writers to the slow link

The racks of 5048 have two servers. The sound one then takes twice the mean load, which makes it a last choice, and that outweighed its neighbour's slow link.
A port with under an eighth of what the others carry is now a last choice too. By itself, and with a sixth as the bound, that took the whole of 5048 from 76 to 97%, and 5048u from 61 to 78%. Three other cases with slow links did not move.

## 3. A chain repaired what it had not lost

In 5069u the writer sent 1.31 bytes a byte at 1% loss. A hundred NACKs of the second and third keepers asked for 50,000 pieces, and all 12,000 others for 30,000.

A keeper believes the writer's word that all is sent as soon as later data comes. But a repair goes straight to the keeper that asks, and so overtakes the data that is still in the servers before it.
The keeper then asked for all of that. **A repair that has passed fewer servers than the new pieces now proves nothing about them.**

Each NACK in a chain also drew an echo, which a group's repairs to one member had long done without. That was a fifth of the writer's loop.

| The share, and bytes a byte | 5069u | 5070u | 5065u | 5073u |
|---|---|---|---|---|
| Before | 46, 1.31 | 63, 1.21 | 72, 1.15 | 90, 1.15 |
| No echo | 55, 1.24 | 68, 1.26 | 75, 1.13 | 89, 1.14 |
| **And repairs prove nothing** | 59, 1.13 | 68, 1.17 | 76, 1.12 | 92, 1.15 |
| And a keeper leaves the gaps that its feeder has too to that feeder | 55, 1.14 | 66, 1.18 | 74, 1.15 | |
| Or it gathers gaps for two round trips | 54, 1.13 | 66, 1.17 | 74, 1.15 | |

The last two halve the NACKs or more on paper, and lost. These cases are closed loops, so a later repair costs more than a fuller loop.

Once repairs no longer counted against the windows of the keepers further down, those did not stall under heavy loss, and nothing gave such a chain up. At 80% loss, 10 of 40 seeds of `a_large_write_ends_although…` then failed.
Exempting only a keeper whose window had timed out left 11. A chain whose repairs cost more than three copies is now given up, as a throttled group is, and none fails.

## 4. Servers that were deaf came back together

`servers-with-small-mtu` once failed on a machine that stalled for 0.1 to 0.2 s, with 43 of 100 frames late. Its logs are gone. We stopped the case's processes for such spans, and it failed in the same way:
with stalls for half of the time, four runs had 4, 4, 44 and 72 late frames. With stalls for a quarter of the time, none of nine runs failed.

No port had closed. The three deaf servers came back into use after their rests, and looked cheap since they had had no copies. Stalls slow the answers, so each meeting took 0.3 to 1 s, and one write could meet all three.
Two in one trio passed for a failure of multicast. One that a spare replaced was never found deaf at all.

Now [one such server is tried at a time](../../crates/transfer/src/sender/peers/deafness.rs), and a keeper that held a write up and got none of it is among them.

| The transport's own test: 60 seeds, with most hosts stalling twice a second | Seeds with a write over 2 s | The mean wait of the slowest tenth |
|---|---|---|
| Before | 15 | 0.96 s |
| One trial at a time | 5 | 0.71 s |
| **And replaced keepers are doubted** | 2 | 0.56 s |
| And the members of a group that faltered | 2 | 0.56 s |

On real processes that stalled for 40% of the time, six runs had 53 late frames before, and 23 with the first rule alone. So the case can still fail on a machine that bad.
`one-old-voter` had acknowledged little for 6 s after a heal on the same machine. We could not repeat that: in two runs with such stalls, its writers were back at their full rate within 0.5 s.

## On seeds that nobody had run

These are the whole of congestion 6101 to 6130, with the four changes above and [the bound on the cut for overflow](../bugs/transport/bug-overflow-closes-a-port.md). No run broke a promise.

| Mean, tenth percentile, worst | c3218d3d | With the changes |
|---|---|---|
| Multicast | 94.9, 91.4, 90.2 | 94.8, 91.8, 90.2 |
| None | 93.3, 89.3, 70.1 | 93.3, 88.9, 69.3 |

**So this range shows no gain.** It has no case like the four above, and a case's share leaves out its warm-up, in which its link slows.

The worst, 6117u, has one link at 30%. Writes that did not touch that server waited 20 ms for the log, and a priority class gave 100%. We take it that the server's streams queued behind the data that it passed on.
**A keeper with a slower link now comes last in its chain.** That took 6117u from 69 to 85%, and moved three other cases with slow links by a point at most.

These are whole cases at 85385704, which has other changes to the transport too. Seeds 6201 to 6230 were new, and the older code did not run them. No run broke a promise.

| | 6201 to 6230: mean, tenth percentile, worst | 5048 | 5065 | 5069 | 5070 |
|---|---|---|---|---|---|
| Multicast | 94.7, 89, 82 | 77 to 99 | 78 to 78 | 67 to 67 | 76 to 77 |
| None | 94.2, 89, 85 | 61 to 97 | 71 to 73 | 46 to 55 | 62 to 68 |

## What is left

- **A writer's sending lanes start only if one transfer brings 256 kB in a turn.** One with many paced transfers never gets there, and its loop is full at 0.8 GB/s beside fifteen idle cores.
  Handing over every turn of 60 kB took 5065 from 78 to 81%, 5070 from 77 to 82%, 5066 from 90 to 96%, and 5065u from 72 to 78%. It did not help 5069.
  [That rule failed on starved machines](lanes-for-every-writer.md#what-failed), so it must go by the loop's time and the idle cores, as the receiving lanes do. It needs a measurement on real processes, and was not built.
- The loop of 5069's busiest writer reads 24,000 NACKs and statuses a second.
- With three writers, as in 5070, a port has one writer at times and three at others, and is in turn idle and overflowing.
- `the_backlog_of_an_outage_keeps_away…` has next to no margin. A shorter wait for spare voters had moved it from 5.2 to 6.2 s, where 5.5 are allowed. That wait now applies only while there is a leader, which gives 5.4 s.
  Over 16 seeds the mean fell from 5.3 to 4.9 s, and those over the limit from seven to two. Without the shorter wait at all, they were 5.1 s and five. A seed moves by 0.7 s by chance, so the gain is not certain.
