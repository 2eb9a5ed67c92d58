# `series put` kept part of a file that it refused

Found by an independent test of series and groups.

## How it showed

An image with a header got exit 2, yet its first bytes were the frame for ever.

## Cause

Frames were put before the size of the last was known.

## Fix

A file's size is checked first. A pipe is gathered to its end, and then checked in the same way.
Holding only a pipe's first second was not enough: a long pipe with a header still bound its early frames. No reader can tell such a pipe from a detector's stream, so `--live` must say that frames are to be stored as they come.

## Cost

A pipe of over 64 MiB needs room under `TMPDIR`. A detector's pipe needs `--live`.

## Test

`test_an_input_that_is_no_whole_number_of_frames_binds_none` and `test_a_long_and_slow_pipe_that_is_refused_binds_no_frame` in `python/tests/test_series_routes.py`.
