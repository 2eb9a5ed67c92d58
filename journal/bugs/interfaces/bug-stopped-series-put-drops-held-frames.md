# `series put -` dropped a second of whole frames

Found by an independent attempt to break the fixes of files and series.

## How it showed

The source of a live pipe died in mid-frame, and 10 of 60 frames were stored.

## Cause

[The first fix](bug-series-put-keeps-part-of-a-refused-file.md) held every frame back, though that keeps no wrong input out once the first is stored.

## Fix

Only a pipe's first second is held.

## Test

`test_a_live_pipe_that_breaks_off_keeps_its_whole_frames` in `python/tests/test_series_routes.py`.
