# A stranger with two addresses shut everybody out of S3 forms

Found by an independent audit of the documents.

## How it showed

Three forms that never ended held all three turns, and every other form got 503.

## Cause

A form took its turn before its sender was known. `s3s` checks the signature before it gathers the file, but has no hook between the two that knows the outcome.

## Fix

`forms::admit` gives `s3s` the form's first 64 KiB by themselves, on a route that ends after the signature's check. Only a form that passes, and has not expired, takes a turn.

## Cost

A form's signature is checked twice. Each connection of a stranger can hold the start of a form.

## Test

`test_a_stranger_at_one_address_shuts_no_other_address_out` in `python/tests/test_s3.py`, which now has two such addresses. It and `test_strangers_cannot_lock_the_gateway` saw the limit on turns through a stranger's 503, so `test_one_address_has_two_forms_gathered_at_once` checks that with signed forms.
