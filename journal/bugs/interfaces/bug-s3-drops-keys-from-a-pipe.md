# Access keys from a pipe were dropped after a second

Found by an independent test of the S3 gateway and the commands.

## How it showed

With `--access-keys <(...)` the gateway served for a second, and then denied every request without a word.

## Cause

It read the drained pipe again, as a sound list of no keys.

## Fix

The list and the keys that it names must be plain files. Reading a pipe once was not chosen: its keys could never be removed, and a named pipe with no writer would block the reading of all others. The gateway also says when no key is left.

## Test

`test_keys_from_a_pipe_are_refused` in `python/tests/test_s3_access_keys.py`.
