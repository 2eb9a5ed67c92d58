# An s3fs-fuse mount showed a folder as an empty file

Found by an independent test of the S3 gateway.

## How it showed

Once a folder had a marker, `cp -r` from a mount exited 0 with none of its frames.

## Cause

Reads gave no `Content-Type`, and s3fs-fuse tells a marker by its type.

## Fix

GET and HEAD always give a type, which is `application/x-directory` for a marker.

## Test

`test_a_folders_marker_has_a_folders_type` in `python/tests/test_s3_side_chunks.py`.
