# When a spare is promoted

Figures are from `crates/transfer/tests/network`, in virtual time, with processes that stall for up to 2 ms.

A fixed timeout is too slow for a frozen server and too quick for an election, when it would double every
write just as the cluster is weakest. So both tests are relative. A member is silent only while some other
server is heard, and late only once another keeper has finished the same step. As a backstop, lateness may
add one copy in ten writes, which is 3.1 disk bytes per byte (arithmetic).

| Case | Disk bytes per byte | Longest wait |
|---|---|---|
| 300 chunks of 4 MB a second; each second a server dies, one freezes, and a disk drops to 2% | 3.014 | 44 ms (median 14) |
| The same with 8 kB chunks | 3.015 | 35 ms (median 4) |
| One disk for all, slowed tenfold, and elections of 400 to 600 ms | 3.019 | 1.7 s |
| A fifth of Larkspur with dead, frozen and slow servers | 3.000 | p99 24.6 ms, against 24.1 |

Keepers are named at the offer and can be changed for nothing until the last piece, which is why a dead
server costs so little: it has shown itself by then.

## Against all six writing

If all six write and the first three claims win, no timer has to be right. That is commit `35fa71d`, run
against `420a8eb` as [trade-offs.md](trade-offs.md) describes. Each cell has two seeds.

| Workload | Figure | Three and spares | All six |
|---|---|---|---|
| larkspur | disk bytes per byte | 3.00, 3.00 | 6.01, 6.01 |
| | p50; p99, ms | 15.7, 15.4; 30.3, 31.9 | 14.8, 14.7; 27.6, 29.8 |
| larkspur, flat out | GB/s | 63.0, 62.7 | 62.9, 63.8 |
| larkspur-failures | p99; longest, ms | 30.4, 32.7; 151, 149 | 29.4, 30.0; 150, 165 |
| failure-at-peak | p99; longest, ms | 9.6, 9.6; 28, 140 | 9.2, 5.9; 28, 26 |
| the same, flat out on 100 MB/s disks | MB/s | 552, 563 | 359, 363 |
| first-light | writer bytes per byte | 1.044, 1.043 | 1.069, 1.072 |
| first-light, 100 kB chunks | p99, ms | 20.5, 20.4 | 11.8, 13.8 |
| flat-out, real processes on one real disk | MB/s | 335, 237 | 252, 187 |

**Three and spares stay.** Six buy 1 to 4 ms of the p99 with large chunks, against a deadline of 2 s. They pay
with twice the wear, and with a fifth to a third of the goodput wherever disks are the limit. (In the real runs
six wrote only 4.1 bytes per byte, which flatters them.) Four keepers, tried on an earlier build with one seed,
lie between: a p99 of 14.7 ms with 100 kB chunks, for 4.3 disk bytes against 3.5.

We expected six to win clearly when servers fail. At Larkspur they do not: failures add about a millisecond to
either side's p99. Where they do win is small chunks under loss, probably because some three of six get every piece
and need no repair. Promoting a spare that is already whole might win that back at three copies; it was not built.

## Overload was the surprise

With disks at a tenth of their speed and 32 MiB of memory a server, goodput stayed at the disks' 600 MB/s
throughout, but writers wasted bytes.

| Change | Writer bytes per byte |
|---|---|
| First version | 3.03 |
| Spares may use only half the memory | 3.5 |
| Stay busy until the refused chunk would fit; wait for a busy group instead of unicasting | 1.27 to 1.58 |
| No unasked prefix to a server that has just refused | 1.02 |

We blamed the fall-back to unicast for the third row, and lengthened the wait twice, to little effect. It was
the 64 KiB prefix of many refused offers. A longer back-off also hid it, but let the winners keep winning
(Jain's index 0.88 at 32 ms).

## Hedging on the disks' own reports

Near the disks' peak a slow one holds writes for seconds ([slow-requests.md](slow-requests.md)). We suspected the budget of one copy in
ten. So we let a keeper be late outside the budget if its disk reports twice the wait of those that have finished. These are
simulations of failure-at-peak.toml at 163 chunks a second on disks of 100 MB/s, three seeds:

| Rule | Frames lost | Disk bytes per byte |
|---|---|---|
| As it is | 4, 0, 0 | 3.01 to 3.02 |
| Outside the budget, at the usual time | the same, to the digit | the same |
| And as soon as another keeper is done | 276, 356, 316 | 3.5 |
| The same at 1.5 times the wait | 1,591, 1,664, 1,912 | 3.7 |

So the budget is not what holds those writes, and it must stay: busy disks differ twofold by chance, and each hedge lengthens the
queues. None of this was kept. A wait cannot tell a slow disk from a long queue; a report of the disk's *rate* might.
