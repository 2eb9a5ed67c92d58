# After `recover`, `runs` gives untrue times of commits (open)

## How it showed

Found by an independent test of the operator's tools. After `recover`, `runs` gives the time of the recovery as that of old runs' commits.

The voters lose their logs, and `recover` adopts the copies.

## Cause, by reading

`adopt` (crates/placement/src/state_machine/recovery.rs) inserts a record as a new commit does, and so stamps it with the present.

## Fix

Open. No fix has been tried.

## Test

`scripts/repro/recover-makes-up-commit-times` is expected to fail.
