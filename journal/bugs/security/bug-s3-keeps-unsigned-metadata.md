# The holder of a presigned URL or form could add metadata

Found by an independent test of the S3 gateway and the commands.

## How it showed

An unsigned `x-amz-meta-mode` of setuid stayed with the object, as a header of a Version 4 URL, a parameter of a Version 2 one, or either beside a form.

## Cause

The gateway took every header and parameter of a signed request for signed.

## Fix

`check_metadata_is_signed` (crates/s3/src/signatures.rs) refuses metadata that the signature does not cover. Other unsigned `x-amz-` names are still heeded, since they can only add a check or get the write refused. The gateway reads a form's fields by itself, and took a name from anywhere in a field's head, where the policy's check did not. It now needs exactly one `Content-Disposition`.

## Test

`test_only_signed_metadata_is_kept` in `python/tests/test_s3_presigned.py`.
