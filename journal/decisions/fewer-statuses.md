# Fewer statuses for a fast writer

## The problem

The [campus](../runs/campus.md)'s busiest writer is offered 7.4 GB/s, and its event loop had 1.2 s of work for each second. Nine tenths of that were statuses, of which no lane can take any.
Of a status's 150 bytes, 104 are headers, so only their number can fall. Each keeper sent 5.7 for a transfer:

| Answer to the offer | New window or share | `Writing` | `Stored` | `Counted` | `Decided` | Answers to polls |
|---|---|---|---|---|---|---|
| 1.0 | 1.8 | 0.8 | 0.9 | 0.2 | 0.8 | 0.2 |

## What each change gained

All is simulated: `campus.toml` with `--no-faults --set duration_s=1`, one run of seed 1 each. The loop is nearly full, so a small saving moves the tail far.

| Change | p99, ms | Messages a chunk |
|---|---|---|
| None, at 18e66cc1 | 196 | 29.1 |
| No new window once the rest fits the last one and nothing is lost, alone | 102 | 27.7 |
| `Writing` waits three round trips for `Stored`, if the disk is that quick, alone | 122 | 28.0 |
| `Counted` is told only when asked, alone | 162 | 29.2 |
| Those three | 59 | 26.5 |
| The same, with a wait of two round trips; of four | 58; 48 | 26.8; 26.2 |
| **Those three, and no poll for a verdict before it is half as late again as usual** | **44** | 22.5 |

The last change was not measured alone. We kept three round trips, since a writer may ask after four. The wire is unchanged, and the [matrix](../runs/congestion-matrix.md#fewer-statuses)'s goodput moved by a point at most. Its case 05 waited longer, perhaps by chance.
A keeper that dies between `Stored` and `Decided` is now first asked about half a write's time later. None of this was timed on real processes.

## Larkspur narrowed for no reason

With the refitted costs, statuses take a third of the loop of Larkspur's writers. They narrowed from a fifth on, a rule that was [made for a writer of 100 Gb/s](cost-of-a-byte.md#when-to-narrow), so only 61% of transfers stayed six wide.
Fewer statuses made that 67%. A writer now follows a server's rule, with the same code: a fifth counts only while its machine or its lanes are busy. All transfers then stay six wide, and the p99 rises from 34 to 37 ms. Switch buffers drop more, so repairs grow from 54 to 175 MB of 120 GB.

## Not built

- **Holding `Stored` back for the verdict.** That comes 12 to 17 ms later, and the disk window and the judge need the step.
- **No answer to the first offer.** A writer would send megabytes on an old report.
