# Control traffic at 400 GB/s

All figures are simulated, one run each.

## The problem

`national-lab.toml` [carried 213 of 400 GB/s](../runs/where-the-time-goes.md), with 42 messages a chunk. With [the corrected costs](simulated-processors.md#control-messages-by-the-item) it carried 154, and lost 70% of its frames.
The servers' loops were full, and spent 41% of their time sending statuses.

We tuned on a slice: 24 servers, 100 GB/s, and 62 writers of which the busiest sends 20 GB/s, for 0.5 s with no fault.

## A wrong plan

The plan was to send credit and progress once for each writer and server. A status does that already, for all that a turn has brought. But with 96 servers, a writer of 1 GB/s has a transfer open at a given server for a third of the time.
There is nothing to gather, so the count for each transfer had to fall, and the count of transfers.

## What a transfer sends now

| Was | Is |
|---|---|
| An offer marks the end of the data | Only if over 0.1% of the writer's bytes are repairs. Otherwise a lost tail is found 10 ms later |
| `Writing`, unless the disk takes under three round trips | With no marker, unless it takes under 10 ms more |
| A status whenever the share moves by half | Only on a full port, or if that moves the transfer's end by a round trip |
| A release | Only if some member may hold bytes. The next offer ends the others |
| Each offer names a batch's chunks | A batch that asks for credit carries their names once, after its bytes |
| Batches of up to 4 MiB | Up to 16 MiB for a writer that would make over 640 a second, or is behind. Stored bytes count, so an election does not shrink them |

## What it gained

The servers' [lanes](fast-hosts.md) changed at the same time, so each pair is one build with these changes off and on.

| The slice | GB/s | Messages a chunk | Offers after the first, releases and `Writing`, in thousands |
|---|---|---|---|
| Three lanes, so overloaded | 65, 73 | 32, 29 | 37, 24; 28, 9; 4.7, 3.2 |
| Sixteen lanes that leave early, so overloaded | 47, 57 | 38, 29 | 33, 19; 28, 6; 1.5, 0.9 |
| Lanes that stand by | All 100; p99 66, 57 ms | 17.4, 15.1 | 48, 7; 42, 14; 3.6, 0.6 |

Each column belongs to one change, and larger batches cut first offers from 42 to 36 thousand. We did not measure each change's goodput alone. **The lanes were the larger gain:** with them the slice holds without these changes.

## Batches and admission on drawn cases

The mean share of the ceiling in 15 congestion cases, from 1004 to 1038, with the port's one budget in place. The facility figure is the geometric mean of the p99 in eight cases.

| Change, alone | Congestion | Facility, ms |
|---|---|---|
| None | 88.5% | 43.0 |
| 16 batches may be open before one waits, not 4 | 89.3% | 43.1 |
| A batch of over 1 MiB must cross a port in 3 ms | 89.3% | |
| 8 writes may wait for credit, not 4 | 89.2% | |
| **Those three** | **91.7%** | **41.9** |
| A window of 16 writes, and twice the bytes sending | 88.5% | |
| No answer to the first offer, from a spare with room; from any member | 88.5%; 88.5% | 42.1, from any, with those three |

The first applies only to batches of 120 KiB or more, so that tiny chunks cost no more than before. The gains are in writers that keep few writes in flight: 1025 rose from 70% to 80%, and 1028 from 84% to 95%.

## What failed

| Tried | Result |
|---|---|
| The 3 ms with no floor of 1 MiB | On crowded ports chunks stopped sharing. 1024 fell from 77% to 55%, and 1037 from 92% to 72%. |
| [A standing allowance](../patches/standing-allowance.patch): the last window covers the next transfer, whose offer draws no answer | It gains nothing above. It can apply only to ports with room, where statuses are no bottleneck, and a lost offer would cost the whole transfer. |
| A larger least disk window, 16 | The cold start was no quicker. |
