# `ls --missing --pattern` passed a run that lacked a whole series

## How it showed

A run had `s1/001`, `s1/002`, `s3/001` and `s3/002`. With no pattern, `ls --missing` reported that series 2 was missing. With `--pattern 's*/#'` it found no gap.

## Cause

`find_by_pattern` checked only the index.

## Fix

Once an index comes twice, so that there are several series, their numbers are checked as they are with no pattern. Names cannot show that the first or last series is absent, and the command says so.

## Cost

Series that are not numbered in a row, such as `100K` and `200K`, must be checked with one pattern each.

## Test

`a_pattern_does_not_hide_a_series_that_lacks_every_frame` and the model of `a_grid_of_any_shape_passes_only_if_it_is_whole`, in `crates/cli/src/gaps.rs`.
