# An export called lost frames present

## How it showed

Found by an independent test of earlier tests' leads. A frame that was lost after the survey was exported as fill values, with no gap.

## Cause

Any absent frame was passed over.

## Fix

One that is in none of the survey's gaps raises `MissingFrames`.

## Test

`test_a_frame_that_is_lost_after_the_survey_fails_the_export` in python/tests/test_export_faults.py.
