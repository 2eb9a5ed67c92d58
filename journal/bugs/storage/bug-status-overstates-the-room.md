# `status` overstated the room, and hid a dead disk

## How it showed

With six full servers and two new ones, `status` said `healthy` and "1.60 GB free". Only 124 MB of chunks fit. And once a dead disk's copies were rebuilt, `status` and `doctor` said that all was well.

## Cause

Free space was the sum over the servers, though a chunk needs room on three. The count of a server's working disks went only to its own metrics.

## Fix

Two small servers and two large ones, with 3,214 MB free in all, took 576 and 684 MB of copies in two runs.

| What to count | It gives | |
|---|---|---|
| The best packing | 1,126 MB | Writers do not look at free space |
| All servers fill at one pace | 751 MB | Tried first, and the test refused it: writers follow load, and the small servers got more than their share |
| The worst order: all but the two emptiest, or three times the third emptiest if that is more | 563 MB | Chosen |

The rest is shown apart. So six equal servers show two thirds of their room as free, and 600 show 99.7%. It is a floor: six equal servers took 640 MB of chunks, where `status` had said 433 MB, or 691 MB with the rest. Racks are only a preference of placement, and change nothing here.

`status` asks each server that is up for its failed disks, as `doctor` does. The count first went through the leader, with the report of space. That one byte more changed nearly every simulated history, and two tests then
failed on faults that are known and open: `none_of_64_writers_starves_behind_full_uplinks_on_the_first_seeds` (seed 2) and `three_sound_voters_lose_few_frames_although_the_leader_is_one_of_two_slow_ones` (209 lost, of 200 allowed).
So those two pass by the luck of their seeds.

## Test

`status_counts_as_free_only_what_can_be_written`, `space_counts_only_while_three_servers_have_room`, `a_server_that_loses_one_of_its_disks_loses_only_the_copies_on_it`.
