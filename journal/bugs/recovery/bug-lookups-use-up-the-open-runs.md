# During `recover`, lookups could keep new runs shut

## How it showed

After lookups in 16,384 runs that did not exist, a write to a new run waited for the end of the recovery.
A program with a writer's key does that by reading a sparse Zarr array, whose every folder is a run.

## Cause

A writer's lookup opens a run as a write does, and only so many can be open.

## Fix

Lookups ask about no more runs once half are open. After that, a writer that looks before it writes waits, and one that just writes does not.

## Test

`lookups_leave_room_for_the_runs_that_are_written`.
