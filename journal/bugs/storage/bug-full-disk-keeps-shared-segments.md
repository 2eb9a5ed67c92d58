# A disk with no journal page left freed no segment that runs share

## How it showed

On real processes, on a tmpfs that something else kept full. The journal had been cut down to a few dozen spare pages, and retirements of small runs used them up.
Two runs of 4 MB each on that disk were then retired, and no space came back. Each of their segments also held a few small chunks of another run.
The retirements stayed in force, nothing else was deleted, and `recover` ended. The disk carried them out once it had room.

## Cause

[A retirement that the journal refuses](../recovery/bug-full-disk-after-a-retirement-holds-up-recover.md) deletes only the segments that hold nothing but its run. A shared one takes pages, to free or move copies one by one.
The store did not remember refused retirements, so it kept even a segment whose runs are all retired.

## Fix

The store remembers the retirements that its journal has refused, in memory, and forgets them with a new incarnation, since a successor log may have freed those names.
Maintenance counts the copies that these runs, and those that wait for their frees, have in each segment. It closes a segment in which that is all, counts again, and deletes it. The space gives the journal its pages.
No other copy is in such a file, so a crash at any point loses none.

The look for missing segments could meet a file that was being deleted in this way, whose copies the index still had, and then failed the disk until a restart. It now passes over a file that the store itself has given up.

On real processes, with 219 retirements on a tmpfs that another process kept full, 41 of 63 segments went, against 1 of 64 before. So they did with some twenty kills among the retirements.
Each time every live chunk was then read from that disk alone.

## Cost

A disk in that state reads the rows of those runs once or twice after each new retirement or free; not measured. If it restarts before the journal has ended the deleted segments, it claims all its copies anew.
That lasts until there is room, if they were too small to give the journal a new file.

## A segment that also has a live copy

Such a segment stayed whole, since to move the live copy takes room and a page. The store now punches holes where the retired copies' bytes lie, which takes neither. Their headers stay, so salvage and compaction still walk the segment.
It does so only if the journal has refused the retirement, or there is no room to compact. Chunks of under 8 kB may cover no whole block, and some file systems punch no holes. That space waits until a megabyte is free.

## Test

`a_disk_with_no_page_left_frees_a_segment_that_retired_runs_share`, which failed before, `a_shared_segment_stays_while_one_copy_in_it_is_not_retired`, `a_retirement_that_was_refused_deletes_nothing_under_a_successor`
and `a_power_cut_while_a_shared_segment_is_deleted_loses_no_live_chunk`. For holes, `a_disk_with_no_page_left_frees_retired_copies_that_lie_beside_a_live_one` and `a_power_cut_while_holes_are_punched_loses_no_live_chunk`.
`a_segment_that_the_store_deletes_while_it_looks_for_missing_ones_does_not_fail_the_disk` failed before its fix.
`retired_copies_beside_a_live_one_are_freed_although_no_holes_can_be_punched` is expected to fail.
