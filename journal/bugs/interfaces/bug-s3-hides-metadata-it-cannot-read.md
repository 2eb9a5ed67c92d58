# Metadata that could not be read counted as none

Found by an independent test of the S3 gateway.

## How it showed

With an archive's pack gone, HEAD got 200 with no MD5, and `rclone check` passed a damaged copy.

## Cause

Every error of that read was logged and dropped, and so was that of a checksum.

## Fix

If a majority has confirmed the object, only `not-found` means that it has none.

## Cost

Such an object gets 503 although its bytes are in reach.

## Test

`test_metadata_that_cannot_be_read_is_an_error` in `python/tests/test_s3_side_chunks.py`.
