# An upload got `QuotaExceeded` and was stored

Found by an independent test of the S3 gateway.

## How it showed

The object fitted the quota and its metadata did not.

## Cause

The object was committed first, and the metadata's refusal was the answer.

## Fix

[Side chunks are written first](bug-s3-acknowledges-metadata-that-it-drops.md).

## Test

`test_an_upload_that_a_quota_refuses_leaves_its_key_to_the_next` in `python/tests/test_s3_side_chunks.py`.
