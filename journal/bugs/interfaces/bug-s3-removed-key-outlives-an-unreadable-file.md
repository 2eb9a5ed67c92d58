# A removed access key outlived an unreadable file

Found by an independent test of the S3 gateway.

## How it showed

The edit that removed a key left a byte of Latin-1, and the key went on working.

## Cause

Keys were removed only after the file had been read as UTF-8.

## Fix

Each reading gives the sound lines' keys and the first mistake. A key stays only if it is among those, with the same chunkcast key.

## Cost

While the file cannot be read, the gateway serves nobody.

## Test

`test_no_fault_of_the_file_keeps_old_rights_alive` in `python/tests/test_s3_access_keys.py`.
