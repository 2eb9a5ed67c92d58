# A series with no `end` got no verdict if the next one was short

## How it showed

A detector broke off a series, and then sent a whole short one. The first got no verdict until the receiver was stopped, so with `--series 2` it never ended.

## Cause

A series with no `end` is over when the detector has sent another. The receiver looked for that other among the series that it still watched. But a complete series is dropped at once,
and an incomplete one gets its verdict only after 5 s.

## Fix

The receiver remembers when the detector last sent a message of any series.

## Cost

None.

## Test

`test_a_series_with_no_end_gets_its_verdict_although_the_next_one_is_soon_complete` in `python/tests/test_receiver_faults.py`.
