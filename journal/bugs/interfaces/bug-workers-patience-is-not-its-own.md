# A worker's `patience` did not protect its own frames

## How it showed

Found by an independent test of series. A worker with `patience=60` that was stopped for 5 s lost its frame to one with `patience=2`.

## Cause

`patience` said when a worker expels others (crates/groups/src/member.rs), so the smallest in a group held for all.

## Fix

Each turn names its worker's patience, and the log keeps that. A lease names the group's other patiences, and the next turn says which log index is that old.
The log expels a worker only for a silence as long as its own patience (`Worker::is_overdue` in crates/placement/src/follower_groups.rs).

## Cost

The log has a new kind of turn, and a group's row ends with its workers' patiences. Earlier entries and rows are read as before. The wire changes.
In a group with more than 17 different patiences, some workers get the longest.

## Test

`a_silent_worker_is_expelled_after_its_own_patience_whatever_the_others_have`, `a_row_keeps_the_patience_of_each_worker` and `scripts/repro/interfaces/workers-patience-is-not-its-own`.
