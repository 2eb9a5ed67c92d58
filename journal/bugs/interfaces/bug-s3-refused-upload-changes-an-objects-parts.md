# An upload that got 412 changed an object's parts

Found by an independent test of the S3 gateway.

## How it showed

The same bytes came again in parts and were refused. Part 1 of the object then had another size.

## Cause

The loser's attributes had the name that the winner's would have had.

## Fix

A conditional write's [side chunks](bug-s3-acknowledges-metadata-that-it-drops.md) are named by its token, and an object of one chunk has no parts.

## Test

`test_an_upload_that_loses_its_key_changes_nothing_about_the_object` in `python/tests/test_s3_side_chunks.py`.
