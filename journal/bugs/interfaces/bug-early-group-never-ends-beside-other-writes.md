# A group that is older than its series never ends beside other writes

## How it showed

Found by an independent test of the fixes to series. A series ended with a frame missing. Its worker did not end while a log in the same run got a line each second.

## Cause

Such a group follows the whole run, to deal the files from before the series. Every commit there restarted the wait for missing frames.

## Fix

Only the series' own commits restart that wait, or put off the check for the end (crates/groups/src/feed.rs).

## Test

`scripts/repro/interfaces/early-group-never-ends-beside-other-writes`.
