# After `recover`, `runs` gives untrue times of commits

## How it showed

Found by an independent test of the operator's tools. After `recover`, `runs` gives the time of the recovery as that of old runs' commits.

The voters lose their logs, and `recover` adopts the copies.

## Cause

A successor inserted an adopted record as a new commit does, and so stamped it with the present.

## Fix

Such a record has no time. A run that began with one has no first commit, and one that gains one has no last until it is written to again.

## Cost

`tier` counts such a run's age from when it first sees it.

## Test

`scripts/repro/recovery/recover-makes-up-commit-times`.
