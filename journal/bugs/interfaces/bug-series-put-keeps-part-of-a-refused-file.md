# `series put` kept part of a file that it refused

Found by an independent test of series and groups.

## How it showed

An image with a header got exit 2, yet its first bytes were the frame for ever.

## Cause

Frames were put before the size of the last was known.

## Fix

A file's size is checked first. A pipe's first frames are held for up to 1 s or 64 MiB. Holding all of a pipe would leave a live detector's frames in memory, so a long pipe with a header still binds its early frames.

## Cost

A pipe's first frames may wait 1 s.

## Test

`test_an_input_that_is_no_whole_number_of_frames_binds_none` in `python/tests/test_series_routes.py`.
