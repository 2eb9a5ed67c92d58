# Open: `ls --missing --pattern` passes a run that lacks a whole series

## How it showed

A run has `s1/001`, `s1/002`, `s3/001` and `s3/002`. With no pattern, `ls --missing` reports that series 2 is missing. With `--pattern 's*/#'` it finds no gap.

## Cause

`find_by_pattern` checks only the index. What `*` matches is any text, so its numbers are not checked.

## Fix

None was tried. The numbers of the series could be checked as they are with no pattern, at the cost of false alarms. Names cannot show that the first or last series is absent.

## Test

`a_pattern_does_not_hide_a_series_that_lacks_every_frame` in `crates/cli/src/gaps.rs` is expected to fail.
