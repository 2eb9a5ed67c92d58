# S3 refused the retry of a multipart upload in a sealed run

Found by an independent test of the S3 gateway.

## How it showed

The same `upload_file` again got 403 once the run was sealed or evicted, or its quota full.

## Cause

Each upload writes receipts under new IDs.

## Fix

[A barred receipt is passed over](bug-stored-file-is-refused-by-a-seal-or-quota.md), and the part's ETag then holds its size. The completion cuts the stored object by those sizes, and compares the digests.

## Test

`test_a_retry_gets_a_chunks_answer_by_every_route` in `python/tests/test_retries_of_files.py`.
