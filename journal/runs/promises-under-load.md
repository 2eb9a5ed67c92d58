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
| 3db0d0e, by the same person | 8 | 9 | `small_retiring_on_a_bad_network` and `large_retiring_near_capacity`: **`no-majority` came after up to 2.3 s.** Since mended; see [below](#the-second-check-the-new-data-path). |

[bugs-found.md](../bugs/bugs-found.md) has these bugs. Many writes in the overloaded scenarios are late by design.

## Where the check itself was wrong

No workload, seed or limit was changed for these. The corrected judge was applied to the saved histories of the first and the third.
All three corrections were [reviewed](../decisions/outside-checks.md#the-last-changes-of-the-second-round) by someone else.

| It complained of | Why that was wrong | The rule now |
|---|---|---|
| Stalls of 4 s, in two scenarios | The servers' logs showed full disks, and a write to a full cluster waits for room until its deadline. | A stall is excused while the live copies take over half of the room. Once a retirement brings them below that, writes must resume. |
| Chunks not read back after `recover` | `read-back` gives up after 256 failures, and 1,484 chunks had had all three disks destroyed. | Those chunks are not asked for. All others must be read. |
| `no-majority` with three voters up | Two voters were killed 0.4 s after a power cut of all, which is the window of promise 11. | A voter that restarted within 3 s of an outage of two others counts as away until that ends. |

## The second check: the new data path

**Problem.** Keepers now write a large chunk while it arrives, writers send from several threads, the leader defers claims, and refusals are timed differently.
No scenario used real multicast or stopped a transfer halfway on purpose, and nothing had ever counted a writer's rate outside the relay. Another person who wrote none of the
system added eight scenarios.

| Scenario | Aimed at |
|---|---|
| `torn_transfers` | Writing ahead. Writers and servers die, freeze and are cut off inside transfers of up to 20 MB, and half of the IDs have a racing twin. |
| `abandoned_writes_leak_nothing` | Leaked space. The cluster is filled, emptied, left with a hundred torn transfers, emptied and filled again. A put to the full cluster must be refused within 3 s. |
| `multicast_near_capacity`, `multicast_past_capacity` | Sending lanes and the second receiving thread. In one run of the second, those threads used 2.8 and 2.6 s of processor time, so they were in play. |
| `rate_bound_on_multicast` | The rate bound, by the kernel's counters, for a writer that is frozen and woken while servers die. |
| `leaders_fall_with_deferred_claims` | Eight leaders fall while slow disks keep third claims late. Runs last a second, so late writes meet the client's memory of retired runs. |
| `cut_after_cut_past_capacity` | The 2 s refusal, in five kinds of minority. **It fails on commit 23c7720** (2.10 s, seed 11), so it does catch the bug of seed 8. |
| `reads_race_the_freeing_of_files` | Deleting files gradually, under readers and a voter's snapshot. It has chunks of 64 MiB too. |

The judge now excuses less.

| Before | Now |
|---|---|
| A restarted server had 3 s to start. | It has 1 s, as in [simulator.md](../../docs/internals/simulator.md). |
| Three voters that were away at different times excused `no-majority`. | They must have been away at one moment. |
| A slow or full disk counted as an outage that a restarted voter must wait for. | It does not. With the two rules above, the time excused after one restart of all servers fell from 6.8 to 3.3 s. |
| A cluster that may be full could be silent. | A writer that has nothing settled for 4 s must have been told `busy` in that time. |
| A voter's reserve could be all of its `disk_gb`. | It is a quarter at most, so twelve servers of 0.2 GB may be full from 1,075 MB on, not from 700. |
| The 2 s applied only to writes that began after the cut, and any refusal would do. | Writes that are open at the cut count too, and `busy` is wrong once the cut is 2 s old. |

These runs were made one at a time, at a load average of 23 to 100. None broke a promise, and the slowest refusal in a minority took 1.44 s.

| Code | Seed | Scenarios |
|---|---|---|
| 13f3587 | 11 | The eight new ones, `disks_fill_and_empty` and `full_until_retired`. The first try of `rate_bound_on_multicast` ended in an error of the script, which read the counters of a process that had just exited. |
| The same | 8 | `small_retiring_on_a_bad_network` and `large_retiring_near_capacity`, which had failed with this seed |
| The same | 12 | `multicast_near_capacity`, on ext4 |
| dcb981a | 12 | `multicast_near_capacity` on ten cores, `torn_transfers`, `abandoned_writes_leak_nothing`, `outages_near_capacity`, and `reads_race_the_freeing_of_files` on ext4 |

The third of the narrower rules came last, and only the last four of those runs and the saved history of one other were judged by it.

### The whole check, on 1b7505b

All 19 scenarios ran once with seed 8 and `--jobs 5`, in three batches that took 275 s together, on tmpfs. The binary was a release build without link-time optimisation.
**All passed.**

| | |
|---|---|
| Acknowledgements judged | About 1.5 million |
| Slowest `no-majority` in a minority | 1.55 s, in `small_retiring_on_a_bad_network`; 1.38 to 1.50 s in the six other scenarios that have one |
| A bounded writer's fullest 100 ms on real multicast | 99.6% of its rate |
| What a full cluster held, before and after the torn transfers | 716 and 708 MB. The two earlier runs gave 780 and 752, and 772 and 772. The check would miss a leak of under a tenth. |
| Chunks lost | Only in the two scenarios of `recover`, 235 and 378, all of whose three disks had been destroyed |

**A mistake of the check.** While tightening the 2 s rule we had added an excuse: a late refusal was forgiven if the writer was stopped at any time before the call ended.
That could have hidden a write that hung until its writer was killed. It is removed. The two scenarios that both stop a writer and cut one off for over 2 s,
`multicast_near_capacity` and `small_retiring_on_a_bad_network`, then ran again on the same code and seed. Both passed, with slowest refusals of 1.39 and 1.60 s.

One more fix followed (fefcfb5). On it, `scripts/promise-check --seed 13 --jobs 5` passed all 19 scenarios, with a slowest refusal of 1.62 s, and 10,000 of 10,000 seeds passed.

## Not covered

Real drives, real switches, bit rot under load, and the Python and S3 faces. Rate bounds above 55 Gb/s, where a bounded writer uses lanes, are beyond one machine.
Half of the room may still be empty when fullness is excused. The scenarios that use `dev` do not audit the disks. A `rollback` of a random server first copies every disk, which
once took 12 s and pushed the later faults together.
