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
