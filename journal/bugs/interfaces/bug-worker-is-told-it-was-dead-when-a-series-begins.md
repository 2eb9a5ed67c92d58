# A worker is told that it was taken for dead when its run becomes a series

## How it showed

Found by an independent test of the clients. A worker that holds a file when its run becomes a series is told that it was taken for dead.

A dark image is put before the series is created, and the worker asks for more before it acknowledges that.

## Cause

Moving to the group of frames begins a new life, and `ack` takes any earlier ticket for lost (crates/groups/src/worker.rs, member.rs).

## Fix

A group of chunks now becomes the group of frames, in place, and its workers keep what they hold. It goes on dealing the files that were committed before the description.
The log renames the group when one of its workers calls it by the new name. No earlier release's worker did that, so old logs replay as before.

## Cost

The row of such a group has a flag at its end. A worker makes up to two more requests when it joins.

## Test

`scripts/repro/interfaces/worker-is-told-it-was-dead-when-a-series-begins`, and `test_files_from_before_a_series_are_dealt_until_they_are_acknowledged`.
