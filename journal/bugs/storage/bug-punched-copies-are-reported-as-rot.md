# Retired copies on a full disk were reported as rot

## How it showed

Found by an independent attempt to break the fixes of the store and the log. A scrub of a sound, full disk reported hundreds of damaged copies.

## Cause

[Punching holes](bug-full-disk-keeps-shared-segments.md) leaves the copies in the index until the journal has room, and a scrub verified them.

## Fix

A walk passes over the runs that the store was told to retire.

Still open: an index that is rebuilt takes such records back by their headers, and they are reported as rot once. No fix has been tried.

## Test

`a_walk_passes_over_the_copies_of_a_retirement_that_was_refused`, and `scripts/repro/punched-copies-are-reported-as-rot`. `scripts/repro/rebuilt-index-reports-punched-copies` is expected to fail.
