# An array picked one of two frames with one index

## How it showed

Found by an independent test of earlier tests' leads. Frame 7 changed from `run/7` to `run/007` with no error.

## Cause

The listing did not compare indices.

## Fix

It raises `BadInput`, as an export does.

## Test

`test_an_array_refuses_two_frames_with_one_index` in python/tests/test_export_faults.py.
