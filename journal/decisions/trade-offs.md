# Five trade-offs, each built both ways

| Question | Kept | Why | The other side | Entry |
|---|---|---|---|---|
| Three write to disk, or all six? | Three, with spares | Half the disk bytes, for up to 4 ms of p99 (9 with small chunks under loss) | `35fa71d` | [hedging.md](hedging.md) |
| Credit, or a rate and loss-driven windows? | Credit | A tie, but for a bottleneck that no receiver sees | `2cec2dc` | [rate-against-credit.md](rate-against-credit.md) |
| NACKs echoed, or multicast? | Echoed | Nearly a tie; servers need not multicast | `5a76999` | [nack-path.md](nack-path.md) |
| Resend, or parity? | Resend | Parity saves 1.5% of the bytes, for a fifth more processor time | `5d9bba6` | [parity.md](parity.md) |
| Narrow, or always six wide? | Narrow | Twice the goodput on full ports | `--transport wide` | [narrowing.md](narrowing.md) |

A later question, narrowing to three or to four, is settled in [narrowing.md](narrowing.md#three-with-no-spare-against-a-width-of-four). Three stays, and `a585033` has the other side.

## How they were measured

Each of those commits is `420a8eb` plus one change, and the next commit removes it. Both sides have the same
servers, log and checker, and ran with `bench --fabric sim --set seed=N` from 1 up. No simulated run broke a promise.
The code has moved on since, so compare these figures with each other and not with today's.

| Name in the entries | File | Changed by |
|---|---|---|
| first-light | first-light | `duration_s=10` |
| first-light, 5% loss | first-light | `duration_s=10 fabric.loss=0.05` |
| first-light, 100 kB chunks | first-light | `duration_s=4 writers.chunks_per_s=1000 writers.sizes=[[100000,1.0]]` |
| first-light, flat out | first-light | `duration_s=3`; writers' `chunks_per_s`, `skew`, `retry_share` and `conflict_share` 0 |
| collapse | collapse | `duration_s=12` |
| slow-receiver, writer-bound | the same | `duration_s=6` |
| full uplinks | writer-bound | `duration_s=8 writers.count=12 fabric.uplink_mbit=500` |
| nack-burst | nack-burst | `duration_s=7` |
| larkspur | larkspur | `duration_s=1`; flat out, `duration_s=0.7 writers.chunks_per_s=0` |
| larkspur-burst | larkspur-burst | `duration_s=1.1` |
| larkspur-failures | larkspur-failures | `duration_s=1.2`, with its faults at 0.4, 0.6 (for 0.4) and 0.8 s |
| failure-at-peak | failure-at-peak | nothing; flat out, `writers.chunks_per_s=0 disk.write_mb_s=100` |

The simulator charges nothing for processor time, so where that or a real disk could decide there are also runs of
real processes on the relay, two of each side in turn, of 6 s at most. They shared 32 cores with other work, at a
load average of 100 to 160. Trust only the direction of a difference between them.
