# A worker that was polled once a second never ended

Found by an independent test of series and groups.

## How it showed

A series had ended with a frame missing.

## Cause

The patience was tested only within 1 s of the last question about the run's stage.

## Fix

It is tested first.

## Test

`test_a_worker_that_is_seldom_polled_ends_without_a_missing_frame` in `python/tests/test_patience.py`.
