# A writer's clock that pauses passes for a queue for a second (open)

## How it shows

The writers' clocks fall behind the servers' by 5 to 700 ms at once, as a virtual machine's can when it is migrated. The ports then cut their shares for up to a second.
These are the longest waits of 12 drawn cases on the switch model, at up to 60% of the load that the links allow, in milliseconds:

| Case | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| c3218d3d | 105 | 32 | 17 | 14 | 6 | 473 | 136 | 9 | 47 | 32 | 31 | 37 |
| With cc0169b5 and the changes beside it | 732 | 1,091 | 771 | 777 | 401 | 1,872 | 720 | 35 | 610 | 423 | 980 | 1,022 |

No write took 2 s. The step in case 5 is only 5 ms. All writers' clocks step together in these cases, and no real machine was tried.

## Cause

A port finds queueing from the writer's stamps. An offer that was later than the writer's round trip used to move the path's floor at once. That hid the queue of a slow port at which offers wait too, and frames were lost. So since cc0169b5 the floor waits a second, and a clock that has moved counts as a queue until then.

## What was tried

| Rule | Cases 1 to 8 |
|---|---|
| The floor moves at once, as before | 105, 26, 17, 15, 7, 547, 138, 9. This shows the cause, and brings the other bug back |
| No rule for [links that slow down](../../decisions/slow-links-and-lossy-chains.md) | 732, 1,077, 792, 777, 401, 2,073, 723, 35. The guess that it made the cut deeper was wrong |
| The floor also moves once the excess has lasted four times its length | 732, 586, 151, 828, 14, 1,275, 726, 14 |
| The floor also moves once three offers have been equally late, to half a round trip, for as long as they are late | 732, 610, 65, 426, 19, 2,099, 730, 14 |

The last two mend only small steps, and were not run against slow ports. One idea is untried: a port's own queue grows packet by packet, so lateness that jumps while the port gets nothing is a clock's.

## Test

None is in the suite. Apply [the patch](../../patches/drawn-transport-faults.patch), and run `CASES="0:2 0:5" cargo test --release -p chunkcast-transfer --test network probe -- --nocapture`.
