# A piped `put` stored a folder named `-`

Found by an independent test of the S3 gateway and the commands.

## How it showed

`get -r RUN -o -` made a folder `-`. Every later `put ID -` there exited 0, dropped its input, and stored that folder.

## Cause

`put` asked whether its argument was a folder before it looked for the dash.

## Fix

A dash is always standard input, and `get -r -o -` is refused.

## Test

`test_a_dash_is_never_a_folder` in `python/tests/test_output_folder.py`.
