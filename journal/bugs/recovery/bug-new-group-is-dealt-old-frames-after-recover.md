# After `recover`, a group of new chunks is dealt the old ones (open)

## How it showed

Found by an independent test of the fixes for recovery. A group founded with --new gets, after a `recover` that keeps its table, the frames that it was told to pass over. Not on 4a446ef2.

## Cause, by reading

`end_log` (crates/placement/src/follower_groups.rs) resets the frontier to 0, and not to the group's start. That came with the fix that starts groups over.

## Fix

Open. No fix has been tried.

## Test

`scripts/repro/new-group-is-dealt-old-frames-after-recover` is expected to fail.
