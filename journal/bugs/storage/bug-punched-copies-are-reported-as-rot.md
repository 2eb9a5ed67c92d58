# Retired copies on a full disk were reported as rot

## How it showed

Found by an independent attempt to break the fixes of the store and the log. A scrub of a sound, full disk reported hundreds of damaged copies.

## Cause

[Punching holes](bug-full-disk-keeps-shared-segments.md) leaves the copies in the index until the journal has room, and a scrub verified them.

## Fix

A walk passes over the runs that the store was told to retire.

An index that was rebuilt took such records back by their headers. It now leaves out a record whose own blocks are all zeros, unless it matches its digest. That costs a rebuild one more small read for each record of over a block.

The store forgets the refused retirements when it stops. If it had deleted a whole segment for them, it claims all copies anew at its start, and that walk could begin before the server has handed the retirements over again.
The script met this in one of three runs of CI, with 795 false reports, all of retired copies. So a new process now scrubs only once it has caught up with the log's orders.
It waits 20 s at most, since a server that cannot catch up must still claim its copies, and not at all for a report to a successor. After that, a false report costs only a warning and a scrub.

## Test

`a_walk_passes_over_the_copies_of_a_retirement_that_was_refused`, and `scripts/repro/storage/punched-copies-are-reported-as-rot`. For a rebuild, `a_rebuilt_index_leaves_out_punched_copies_but_not_dark_frames_or_rot` and `scripts/repro/storage/rebuilt-index-reports-punched-copies`.
