# `series put` stored a file that was still being written

Found by an independent test of series and groups.

## How it showed

It exited 0 with a seventh of the frame.

## Cause

It had none of the checks of `put`.

## Fix

It runs those checks first, and then puts only bytes that they have seen.

## Cost

It reads a file three times.

## Test

`test_a_file_that_is_still_written_becomes_no_frame` in `python/tests/test_series_routes.py`.
