# Slow spares, crawling keepers, dead racks, and starting narrow

All figures are simulated, one run a case. Cases are those of `scripts/draw-cases --family facility`, cut to about a second. We printed each write's stages (queue, send, store, log, roll call) and read the slowest 2%.
Other parts of the transport changed in the same hours, so compare only within a row.

## A slow spare

A group's address reaches all six ports. In case 1018 two ports fall to 2 Gb/s, the mean load stays low, and so they went on getting their groups' data. One was a voter's, whose nodes then waited in that queue.

| Option | Result |
|---|---|
| Narrow if one member's capacity is under a quarter of another's | An earlier trial. Most ports know no limit, so it narrowed 40% of a calm Larkspur. |
| **Narrow if it is under a quarter of the writer's usual share**, and drop the spares when one holds the keepers back for a retry | 1018: 394 frames lost became none, and the p99 fell from 313 to 95 ms. But 1002's rose from 50 to 81. |

The group is still chosen as a group, and only then its trio. The best of twenty trios always looks cheaper than a mean of six, so comparing them would draw writes to the slow port's groups.

**That was wrong where many ports crawl.** With 9 of 18 at 5 Mb/s, the longest wait on six seeds rose from between 1.0 and 2.0 s to between 1.1 and 6.1. Always six wide gave 0.4 to 1.2.
A port that is left alone soon reports its full rate, so most trios met a crawler and had no spare. Replacing a keeper 500 ms after the last piece, whatever the budget of hedges, did not help.
So a writer gives up spares for a slow port only while its writes are quick and half of its hedges are left. Those seeds then gave 0.6 to 2.6 s, and one of six more gave 4.4: stand-ins can crawl too.

## A crawling keeper in a trio

In 1002, writes sat behind one keeper for up to 170 ms, and in 1024 for 700. A trio has no third member to be compared with, and the other two go at the slow one's pace, so their times excuse it.

| Step | 1002's p99 and longest wait, ms |
|---|---|
| Before | 81, 188 |
| A keeper is slow if its port is and its share predicts a long transfer, and late after twice a whole write's time | 71, 159 |
| It is also slow if that port is full. Reported shares had been ten times what it delivered | 40, 58 |

At first these rules also fired in a congested cluster, where they hedged up to half of the writes and overflowed ports. Asking that the other keepers' ports have room did not stop that. They now apply only while a write takes under 250 ms.

## A dead rack

Each writer found each dead server by itself: 414 fresh starts and 461 stand-ins for 100 writers and 8 servers. Now one silent server takes its rack out of use until each answers, which left 124 and 71
(with [quicker failover](quick-failover.md)). Asking the voters was not built, as they know only after 750 ms.

## Starting narrow

`--transport narrow` starts with a trio, and behaves as the default for a second after a hedge.

| | Default | Narrow |
|---|---|---|
| 17 facility cases, geometric means: p50, p99, p99.9, ms | 26.9, 65.3, 91.0 | 25.8, 61.4, 81.6 |
| Their processor seconds for each GB | 6.33 | 5.73 |
| Case 1004, which the default never narrows: p99, and processor | 31.9, 6.10 | 22.1, 4.54 |
| shift.toml: p99, p99.9, and processor | 12.1, 24.6, 7.20 | 13.9, 27.6, 6.11 |

Narrow saves 10 to 25% of the processor time, and its tail is as good on large clusters. Six wide stays the default while all six have room: it is ahead on a small, calm cluster, and spares are what saved the writes where many ports crawl.

## Drawn cases

| 40 cases from seed 3001, which nobody had run | |
|---|---|
| Lose no frame | 39. Case 3012 lost 2 of 6,015, which waited up to 149 ms with a buffer of 130 |
| p99 over the floor: median, ninetieth percentile | 1.5, 8.7 |

That includes the changes to credit, statuses, lanes and the log, and precedes the rule for many crawlers. Seeds 1001 to 1024 had begun at 21 of 24, 3.7 and 17.8.
The six cases over 5 floors have p99s of 22 to 62 ms over floors of 2 to 6. A floor leaves out the log's cycle and any repair, and one reaction to a fault takes 20 ms.

Case 2004 lost frames because rack uplinks overflowed: writers sent 1.7 bytes for each byte with 87% of transfers narrowed, and starting narrow only halved the loss. With the ports' budgets, its first pulse loses none.
