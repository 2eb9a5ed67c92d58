# An upload was acknowledged although a seal or a quota barred its metadata

Found by an independent check of clients' records.

## How it showed

Bytes that were stored with no metadata were uploaded again with some, in a sealed, evicted or full run. That got 200, and no read had the metadata.

## Cause

`save_with` passed over a side chunk that was barred, and `Upload::keep` ignored the same answer at the start of a multipart upload.

## Fix

Both answer 412 unless the object shows metadata. The first metadata stays, as in an open run, so a true retry still gets 200.

## Cost

A tool that always sends metadata, as rclone does, cannot repeat in a sealed run what `put` has stored.

## Test

`test_metadata_that_cannot_be_added_is_refused` in `python/tests/test_s3_side_chunks.py`. `test_a_retry_gets_a_chunks_answer_by_every_route` demanded the false 200, so its first upload now has the metadata of its retries.
