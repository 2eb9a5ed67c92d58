# An aborted upload took its key

Found by an independent test of the S3 gateway.

## How it showed

An abort succeeded while a completion read the parts back, and then the completion did too.

## Cause

The abort's mark was looked for only at the start.

## Fix

A completion writes other bytes under the mark's ID before it commits, so the log picks one of the two.

## Cost

One more small chunk for each upload.

## Test

`test_an_abort_and_a_completion_never_both_succeed` in `python/tests/test_retries_of_files.py`.
