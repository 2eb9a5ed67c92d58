# A worker's `patience` does not protect its own frames (open)

## How it showed

Found by an independent test of series. A worker with `patience=60` that was stopped for 5 s lost its frame to one with `patience=2`.

## Cause

`patience` says when a worker expels others (crates/groups/src/member.rs), so the smallest in a group holds for all.

## Fix

Open. The log would have to keep each worker's patience, which changes the turns in its entries and the groups' rows. That has not been tried.

## Test

`scripts/repro/workers-patience-is-not-its-own` is expected to fail.
