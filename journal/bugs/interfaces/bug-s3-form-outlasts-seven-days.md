# A presigned form could last for ten years

Found by an independent test of the S3 gateway.

## How it showed

boto3's `generate_presigned_post` with a long life was accepted.

## Cause

The limit was checked only in the query and the headers.

## Fix

It is checked in a form's policy too.

## Test

`test_a_form_lasts_seven_days_at_most` in `python/tests/test_s3_access_keys.py`.
