# A stored file was refused by a seal or a quota

Found by an independent check of a record of calls.

## How it showed

A file that had come by S3 was sent again by `put`, and got `sealed` or `over-quota`. So did other bytes, in place of `conflict`.

## Cause

Other parts are new IDs, and their refusal was the answer before anything looked at the file's ID.

## Fix

`Files::put_for` passes over a barred hidden chunk if the file exists. `commit` then only compares digests.

## Test

`test_a_retry_gets_a_chunks_answer_by_every_route` in `python/tests/test_retries_of_files.py`.
