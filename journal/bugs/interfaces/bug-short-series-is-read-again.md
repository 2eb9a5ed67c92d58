# An idle receiver read a series' `start` again and again

## How it showed

A series was disarmed early. The receiver read its `start` of 36 MB 16 times in 40 s, and went on.

## Cause

An incomplete series stays watched, and each look read the `start` to learn the number of images.

## Fix

The number is kept once it is known, since a chunk cannot change.

## Test

`test_the_start_of_a_series_that_was_stopped_early_is_read_once` in `python/tests/test_detector.py`. Before the fix it saw 52 MB read for a `start` of 4 MB.
