# fs.put stored half of a growing file

## How it showed

Found by an independent test of the Python package. The finished file was then refused.

## Cause

fsspec's own `put_file` made none of the checks of `upload`.

## Fix

`put_file` reads by `read_steadily`, for drafts too.

## Cost

Each file is read twice, and one whose writers cannot be seen is watched for 2 s, one after another.

## Test

`test_put_refuses_a_file_that_is_being_written` in python/tests/test_fsspec_transactions.py.
