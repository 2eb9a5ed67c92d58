# A presigned form died after 15 minutes

Found by an independent test of the S3 gateway and the commands.

## How it showed

A Version 4 form that was good for a day got 403 `RequestTimeTooSkewed` after 16 minutes.

## Cause

`s3s` applies the limit on a request's clock skew to a form's date.

## Fix

Forms have a service of their own, with a skew of seven days. It serves nothing but forms, so no other signature lasts longer.

## Test

`test_a_form_lasts_until_its_policy_expires` in `python/tests/test_s3_presigned.py`.
