# Retired copies on a full disk were reported as rot

## How it showed

Found by an independent attempt to break the fixes of the store and the log. A scrub of a sound, full disk reported hundreds of damaged copies.

## Cause

[Punching holes](bug-full-disk-keeps-shared-segments.md) leaves the copies in the index until the journal has room, and a scrub verified them.

## Fix

A walk passes over the runs that the store was told to retire.

An index that was rebuilt took such records back by their headers. It now leaves out a record whose own blocks are all zeros, unless it matches its digest. That costs a rebuild one more small read for each record of over a block.

## What is left

The store forgets the refused retirements when it stops. If it had deleted a whole segment for them, it claims all copies anew at its start, and that walk can begin before the server has handed the retirements over again.
The script met this in one of three runs of CI, with 795 false reports, all of retired copies. It now tolerates that case alone. The walk should wait until the server has caught up with the log's orders. That has not been tried.

## Test

`a_walk_passes_over_the_copies_of_a_retirement_that_was_refused`, and `scripts/repro/storage/punched-copies-are-reported-as-rot`. For a rebuild, `a_rebuilt_index_leaves_out_punched_copies_but_not_dark_frames_or_rot` and `scripts/repro/storage/rebuilt-index-reports-punched-copies`.
