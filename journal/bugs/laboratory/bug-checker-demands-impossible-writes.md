# Open: the checker demands writes that the cluster has reason to refuse

## How it showed

Two simulator seeds break a promise about progress, on 97fe7f1 too. No chunk is lost and no answer is wrong.

- **4004514**, the one failure among the 10,000 seeds from 4,000,000 on c6a2583, breaks `writes-settle`. Two of six servers are paused for 47 s. From 24.4 s on, two of the other four say that they are full, and no write settles until the pause ends. Where such a wait ends within the run, the same finding is named `majority-writes`.
- **17009631** breaks `no-majority-has-cause`. One of four voters is wiped and unseated, and then another is paused. In 22003197, at 61bdb608, the other loses its packets instead.

## Cause

In the first, only two servers have room, so no chunk can get three copies. The checker does not excuse that wait, since by its count those servers are not full.

In the second, [three voters that have been four need all three](../consensus/bug-reseating-leaves-two-a-majority.md), so `no-majority` is true. The checker takes two of the three for a majority.

## Fix

The second is mended: the checker needs all of three voters once a fault has shown four. Seed 23003205 was the same. The first is open.

**An attempt that failed.** The checker counts only acknowledged copies, so the simulator was made to list a full server's disks once a second, and the checker to count those. In the test's first failing run,
the three servers that said `full` then held 70%, 71% and 83% of their 2.6 MB, against 70%, 71% and 53% by acknowledgements. The checker excuses a server from 90%, so the run failed as before, and the change was undone.
To pass it, the checker would have to excuse a false `full` at 70%, which `servers_that_call_themselves_full_at_four_fifths_of_their_space_are_caught` forbids.

So the fault may be the store's. These stores have segments of under 200 kB and take chunks of 150 kB, in a dozen directories. Where the rest of their space goes was not traced.

## Test

`a_run_with_two_of_six_servers_paused_and_two_full_passes` in lab/sim/tests/seeds.rs, which CI expects to fail.
For the second, `a_run_with_one_of_four_voters_unseated_and_another_paused_passes` there, and `only_three_voters_that_have_been_four_need_all_three` in lab/check.
