# Open: a disk with no journal page left frees no segment that runs share

## How it showed

On real processes, on a tmpfs that something else kept full. The journal had been cut down to a few dozen spare pages, and retirements of small runs used them up.
Two runs of 4 MB each on that disk were then retired, and no space came back. Each of their segments also held a few small chunks of another run.
The retirements stayed in force, nothing else was deleted, and `recover` ended. The disk carried them out once it had room.

## Cause

[A retirement that the journal refuses](bug-full-disk-after-a-retirement-holds-up-recover.md) deletes only the segments that hold nothing but its run. A shared one takes pages, to free or move copies one by one.
The store does not remember refused retirements, so it keeps even a segment whose runs are all retired.

## Fix

None was tried. The store could count the copies of refused runs in each segment, but that reads all their rows. Freeing a megabyte on the disk ends it.

## Test

`a_disk_with_no_page_left_frees_a_segment_that_retired_runs_share`, which is expected to fail.
