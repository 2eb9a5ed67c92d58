# A worker's `poll` outlasts its timeout

## How it showed

Found by an independent test of series. `worker.poll(0.1)` does not return for as long as commits come that give it nothing.

One module of a series is dead or late, while the others are written. No frame is whole.

## Cause

`Worker::fill` looks at the time only after a step that was idle (crates/groups/src/worker.rs), and a lone worker's step is never idle while the feed has news: `misses` rises only with rivals.

## Fix

A call that is late also ends once it has twice caught up with the feed. All that was committed before the call has been dealt by then.

## Test

`scripts/repro/interfaces/worker-poll-outlasts-its-timeout`.
