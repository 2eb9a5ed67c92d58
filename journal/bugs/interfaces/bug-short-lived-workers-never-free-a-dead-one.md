# Short-lived workers never take over a dead worker's frames

## How it showed

Found by an independent test of series. A killed worker keeps its frames for ever, if each later worker lives for less than `patience`.

Workers that do what there is and leave, as batch jobs do. One of them is killed while it holds a frame.

## Cause

Only a worker that has itself had `patience` heartbeats asks for expulsions, and each begins with none (crates/groups/src/member.rs). The group keeps no count of how long others have seen a worker silent.

## Fix

Each voter notes the log's index once a second, and forgets those notes whenever the log can take no turn. A worker asks for the one of `patience` ago, and its first turn expels all who have been silent since. The log's rule is unchanged, and an outage still expels nobody.

## Cost

One more request to join, and up to 1 MB in each voter.

## Test

`a_newcomer_expels_a_worker_that_was_silent_only_while_the_log_took_turns`, and `scripts/repro/interfaces/short-lived-workers-never-free-a-dead-one`.
