# A line with no secret got the gateway's own rights

Found by an independent test of the clients and connectors.

## How it showed

`p4711 p4711.key`, from an unset variable, could write with `p4711.key` as its secret.

## Cause

Any two words were an ID and a secret.

## Fix

A line of two words is refused if the second looks like a path or a comment.

## Test

`test_two_stray_words_are_no_key` in `python/tests/test_s3_access_keys.py`.
