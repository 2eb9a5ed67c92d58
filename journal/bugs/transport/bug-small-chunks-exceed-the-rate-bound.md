# Small chunks exceed a writer's rate bound (open)

## How it showed

Found by an independent test of overload. `put --rate-limit 2` of a folder of small files, with all that leaves the writer's machine counted at the switch.

Chunks that are not much larger than their IDs. No fault.

## Cause, by reading

Every write's ID is sent again to a voter, in a `Lookup` on a stream (`LogCheck::poll`, crates/client/src/core/log_check.rs). The token bucket sees only datagrams.

## Fix

Open. No fix has been tried.

## Test

`scripts/repro/small-chunks-exceed-the-rate-bound` is expected to fail. CI leaves it out, since it measures a rate.
