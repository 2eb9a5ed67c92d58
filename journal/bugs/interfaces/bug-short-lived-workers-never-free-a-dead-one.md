# Short-lived workers never take over a dead worker's frames (open)

## How it showed

Found by an independent test of series. A killed worker keeps its frames for ever, if each later worker lives for less than `patience`.

Workers that do what there is and leave, as batch jobs do. One of them is killed while it holds a frame.

## Cause, by reading

Only a worker that has itself had `patience` heartbeats asks for expulsions, and each begins with none (crates/groups/src/member.rs). The group keeps no count of how long others have seen a worker silent.

## Fix

Open. No fix has been tried.

## Test

`scripts/repro/short-lived-workers-never-free-a-dead-one` is expected to fail.
