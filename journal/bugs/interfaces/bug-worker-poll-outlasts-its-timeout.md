# A worker's `poll` outlasts its timeout (open)

## How it showed

Found by an independent test of series. `worker.poll(0.1)` does not return for as long as commits come that give it nothing.

One module of a series is dead or late, while the others are written. No frame is whole.

## Cause, by reading

`Worker::fill` looks at the time only after a step that was idle (crates/groups/src/worker.rs), and a lone worker's step is never idle while the feed has news: `misses` rises only with rivals.

## Fix

Open. No fix has been tried.

## Test

`scripts/repro/worker-poll-outlasts-its-timeout` is expected to fail.
