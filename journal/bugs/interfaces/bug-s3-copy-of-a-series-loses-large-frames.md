# A series that was copied through S3 denied its large frames

Found by an independent test of the S3 gateway.

## How it showed

boto3 copied a series with a frame of 9 MB. In the copy that frame was `not-found`, and took other bytes.

## Cause

A multipart or conditional upload is a manifest with parts. A series read bare chunks, and took the manifest's 261 bytes for the pack's size.

## Fix

A series reads and writes through `Files`, so copies that exist already read too. Storing such uploads as one chunk would have mended neither those nor conditional ones.

## Cost

A pack of exactly 261 bytes is read before it is passed, and a conflict takes one more lookup.

## Test

`test_a_copy_whose_chunks_are_files_in_parts_is_the_same_series` in `python/tests/test_series_routes.py`.
