# A removed access key worked while the file kept changing

Found by an independent test of the S3 gateway and the commands.

## How it showed

A script added a line every 0.3 s. A key whose line was removed still stored objects after 7 s. New keys did not start to work either.

## Cause

The gateway acted only on a whole list that two reads in a row agreed on.

## Fix

Each key comes or goes once two reads agree on it.

## Test

`test_keys_come_and_go_while_the_file_keeps_changing` in `python/tests/test_s3_access_keys.py`.
