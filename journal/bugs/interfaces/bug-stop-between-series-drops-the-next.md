# A stop between two series dropped the second

## How it showed

Found by an independent test of the fixes for the receiver. With series 50 ms apart, about one SIGTERM in twenty lost a whole series.

## Cause

[The fix for `--series`](bug-receiver-reads-on-past-its-last-series.md) made every stop leave 50 ms after an `end`. A detector drops what it sends in that instant.

## Fix

Only a receiver that has had its `--series` leaves so early, and only if the last gap between series was 75 ms or more.

## Test

`scripts/repro/interfaces/stop-between-series-drops-the-next`.
