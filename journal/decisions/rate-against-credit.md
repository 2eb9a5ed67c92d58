# Credit against an advertised rate with loss-driven windows

The usual way to pace a multicast is pgmcc: a TCP-like window, run against the worst receiver. It needs no
stamps and no model of the port, which is the most intricate code in [credit.md](credit.md). We expected it to fail, since
a chunk ends before a window settles and 1% of packets are lost at random. Would it?

## Giving it a fair chance

In commit `2cec2dc` a server advertises its configured link divided among its writers, and acknowledges data. A writer
keeps a window for each server *between* transfers, and obeys the tightest of its pace set. It still chooses groups,
narrows and leaves slow members out as before. These steps are from an earlier build, with one seed:

| Version | collapse: MB/s, writer bytes per byte | full uplinks: the same | first-light, flat out: MB/s |
|---|---|---|---|
| Windows of two pieces or more, with next to no advertised limit | 51, 11.0 | 32, 16.3 | |
| Those, with rates that add up to the link | 165, 1.02 | 43, 4.7 | |
| Windows under one piece become a pace, which repairs obey too | 164, 1.02 | 89, 1.10 | 303 |
| Rates add up to 1.2 links | 165, 1.14 | 88, 1.11 | 343 |
| A loss leaves 0.7 of the window, not half; small windows grow half as fast | 164, 1.18 | 90, 1.13 | 371 |

Plain windows collapse: dozens of transfers share a few packets of buffer, so even the least window is too much.
The commit has the last row, with rates that add up to 1.1 links.

## Both sides

Against `420a8eb`, as [trade-offs.md](trade-offs.md) describes. Each cell has two seeds.

| Workload | Figure | Credit | Rate and windows |
|---|---|---|---|
| larkspur | p99, ms | 30.3, 31.9 | 28.8, 27.9 |
| larkspur, flat out | GB/s | 63.0, 62.7 | 63.2, 63.4 |
| larkspur-burst | p99, ms | 31.2, 30.2 | 29.8, 29.5 |
| first-light, flat out | MB/s | 349, 352 | 347, 356 |
| writer-bound | MB/s | 226, 228 | 233, 237 |
| slow-receiver | MB/s | 119, 119 | 122, 122 |
| collapse | MB/s | 173, 174 | 173, 171 |
| | overflow drops | 1,026, 930 | 10,175, 10,445 |
| | writer bytes per byte | 1.016, 1.016 | 1.063, 1.066 |
| full uplinks | MB/s | 104, 104 | 86, 83 |
| | writer bytes per byte | 1.030, 1.029 | 1.133, 1.128 |
| | Jain's index | 0.99, 0.99 | 0.89, 0.86 |
| writer-bound, real processes | MB/s | 204, 217 | 214, 202 |
| | processor seconds per GB | 27, 23 | 29, 33 |

Both real runs of the windows broke promises. A third, made to see which, exceeded the writers' rate bound by up to
6% as the relay measured it. We did not find out why, and the runs with credit did not.

**Credit stays.** Windows are as good or a few percent better while the bottleneck is a link whose rate somebody has
configured. When it is one that no receiver sees, they can find it only by overflowing it: they lose a fifth of the
goodput, send 10% more, and share unfairly. That is the congestion collapse that we are here to prevent. They also need
an acknowledgement from each member for every 1 to 16 packets.

**Our guess was wrong.** Neither short chunks nor 1% loss hurt windows that outlive their transfers. And their lead on
calm networks shows that credit leaves 2 to 4% unused there.
