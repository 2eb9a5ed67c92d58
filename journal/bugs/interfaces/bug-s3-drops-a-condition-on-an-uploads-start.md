# A condition on the start of a multipart upload was dropped

Found by an independent test of the clients.

## How it showed

Two writers gave `If-None-Match: *` to `CreateMultipartUpload`, and both won the lock. `If-Match` was accepted there too.

## Cause

Only the completion looked at conditions.

## Fix

The condition goes into the hash in the upload's name, so the gateway still keeps no state. A gateway of an earlier release does not know such a name, and answers 404. Refusing the header was not chosen, since a tool that gives it to every request works today. `If-Match` gets 501, and so does a condition on a part of an upload that began with none.

## Test

`test_a_condition_on_the_start_of_an_upload_holds_at_its_end` in `python/tests/test_s3_completions.py`.
