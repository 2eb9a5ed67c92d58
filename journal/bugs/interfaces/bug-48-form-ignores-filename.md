# A form's file was stored under the name `${filename}`

## How it showed

`scripts/repro/interfaces/s3-form-ignores-filename`: the first file got 204 and was stored as `up/${filename}`. The second got 412.

## Cause

Amazon fills the file's name in. `s3s` does not, and the gateway took the key as it came.

## Fix

A form whose key holds `${filename}` gets 501, and nothing is stored. Filling it in would change the key after the form's policy was checked against
it.

## Cost

Such a form must put the name into its `key` field itself.

## Test

`test_a_form_is_not_stored_under_the_name_of_a_variable` in `python/tests/test_s3.py`.
