# Checking the promises near and past capacity

**Problem.** `scripts/black-box` judges from outside, but its load is a few calls a second. Shared transfers, windows of writes, recycled
segments and the difference between `busy` and `no-majority` only come into play under load, where only the project's own checker looked.

**Choice.** `scripts/promise-check` lets `bench` and `load` make and record the load, at 0.75 to 2 times a capacity that it measures first.
A separate judge, `scripts/promise_judge.py`, was written from the documents by someone who wrote none of the system. On all cores, one
scenario took 220 s (47,000 chunks a second, most of the time spent reading back), so each cluster now gets four cores and three run at once.
The whole check then took 3 to 4½ minutes on a busy machine.

We spoiled a recorded history one answer at a time. The judge caught 298 of 298 wrong contents, 56 of 56 wrong placements, 13 of 13 acknowledged
conflicts, 297 of 298 false `not-found` and `unavailable`, and 71 of 87 false `no-majority`. It does not judge `busy` reads or late frames.

## Every run

Unless a row says otherwise, they were on a machine with a load average of 35 to 80 on 32 cores. No run gave a wrong answer or lost a chunk that still had a disk.

| Code | Seed | Passed | Failed |
|---|---|---|---|
| Shortly before ae1fcdd | 1 | 4 | 3, all by mistakes of the check: the first two below |
| dae9dbf | 2 | 8 | `recover_under_load`: **`recover` trusted a stale leader** |
| The same, two new scenarios | 2 | 0 | `recover_beside_the_old_leader`, for that reason; `small_retiring_on_a_bad_network`, by the third mistake below |
| With `recover` mended | 2 | both of `recover` | |
| The same | 3 | 10 | `full_until_retired`, and in three of three repeats: **a full cluster said that it was healthy** |
| With the store mended | 1, 2, 3 | `full_until_retired` | |
| The same | 1 | All 11, in 265 s | |
| 4a24882, run once by someone who wrote neither the system nor the check, at a load average of up to 98 | 7 | All 11, in 206 s | |
| 807bdd1, by the same person | 7 | All 11, in 241 s | |
| 3db0d0e, by the same person | 8 | 9 | `small_retiring_on_a_bad_network` and `large_retiring_near_capacity`: **`no-majority` came after up to 2.3 s.** Open, and not repeated. |

[bugs-found.md](bugs-found.md) has these bugs. Many writes in the overloaded scenarios are late by design.

## Where the check itself was wrong

No workload, seed or limit was changed for these. The corrected judge was applied to the saved histories of the first and the third.
All three corrections were [reviewed](outside-checks.md#the-last-changes-of-the-second-round) by someone else.

| It complained of | Why that was wrong | The rule now |
|---|---|---|
| Stalls of 4 s, in two scenarios | The servers' logs showed full disks, and a write to a full cluster waits for room until its deadline. | A stall is excused while the live copies take over half of the room. Once a retirement brings them below that, writes must resume. |
| Chunks not read back after `recover` | `read-back` gives up after 256 failures, and 1,484 chunks had had all three disks destroyed. | Those chunks are not asked for. All others must be read. |
| `no-majority` with three voters up | Two voters were killed 0.4 s after a power cut of all, which is the window of promise 11. | A voter that restarted within 3 s of an outage of two others counts as away until that ends. |

## Not covered

Real multicast, real drives, bit rot under load, and the Python and S3 faces. A `rollback` of a random server first copies every disk, which
once took 12 s and pushed the later faults together.
