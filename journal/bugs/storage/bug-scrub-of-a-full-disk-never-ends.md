# A scrub of a full disk did not end after retirements

## How it showed

Found by an independent attempt to break the fixes of the store and the log. Something else keeps the disks full, and 80 small runs are retired. `scrub` then runs into its timeout.

## Cause

By reading: the scrub met retired copies whose bytes were gone, and waited for frees that the journal had no room for.

## Fix

A walk [passes over those runs](bug-punched-copies-are-reported-as-rot.md).

## Test

`a_walk_passes_over_the_copies_of_a_retirement_that_was_refused`, and `scripts/repro/storage/scrub-of-a-full-disk-never-ends`.
