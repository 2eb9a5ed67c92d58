# A worker is told that it was taken for dead when its run becomes a series (open)

## How it showed

Found by an independent test of the clients. A worker that holds a file when its run becomes a series is told that it was taken for dead.

A dark image is put before the series is created, and the worker asks for more before it acknowledges that.

## Cause, by reading

Moving to the group of frames begins a new life, and `ack` takes any earlier ticket for lost (crates/groups/src/worker.rs, member.rs).

## Fix

Open. No fix has been tried.

## Test

`scripts/repro/worker-is-told-it-was-dead-when-a-series-begins` is expected to fail.
