# A series that was sealed midway got no verdict

Found by an independent test of the receiver.

## How it showed

`--series 1` never ended.

## Cause

The `end` was diverted, and the receiver waited for it in the series.

## Fix

A diverted `end` leaves [a mark](bug-sealed-series-takes-a-new-ones-verdict.md) of its own, which counts as the end.

## Test

`test_a_series_that_is_sealed_midway_gets_its_verdict_at_its_end` in python/tests/test_receiver_verdicts.py.
