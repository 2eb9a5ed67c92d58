# A series that awaited its trigger was called incomplete

## How it showed

A detector had sent a `start`, and paused. The receiver called the series incomplete, and with `--series` would leave the detector before its images came. That happened in two ways:

- The receiver had been restarted, and was still sending an earlier series from the spool.
- The receiver was watching 256 aborted series.

## Cause

A series with no `end` is over when another follows it. But a message that was read from the spool, or a note that was found late, also counted as following.

When too many series are watched, the oldest gets its last verdict. But that was the oldest of those that were due for a look, and old ones are seldom due.

## Fix

Only what the detector sends puts series in order, and the oldest is chosen among all.

## Cost

A series too many is watched until it is next due, which is a minute at most.

## Test

`test_a_series_that_awaits_its_trigger_is_not_ended_by_an_earlier_one_from_the_spool` in `python/tests/test_receiver_faults.py`, and the test in `crates/ingest/src/series.rs`.
