# Valid form uploads got 400

## How it showed

`scripts/repro/interfaces/s3-form-refuses-binary-files`: most forms with several MiB of random bytes were refused. A form with an empty file got 411.

## Cause

If a read ends with a carriage return, `s3s` joins it to the next, and refuses more than 64 KiB. Reads were of 64 KiB. And it gives no length for an
empty file.

## Fix

The blocks of 32 KiB of [bug 30](bug-30-form-exhausts-memory.md). A form with no length has an empty file.

## Cost

That of bug 30.

## Test

`test_a_form_may_hold_any_bytes` in `python/tests/test_s3.py`, with boto3's presigned forms.
