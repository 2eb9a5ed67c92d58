# Behind a TLS proxy, boto3's uploads got 411

## How it showed

`scripts/repro/interfaces/s3-refuses-streamed-uploads`, and boto3 through a proxy that passes requests on as they are.

## Cause

Over HTTPS boto3 sends its body in `aws-chunked` encoding, with `x-amz-decoded-content-length` and no `Content-Length`. The gateway read only the
second.

## Fix

The decoded length counts whenever it is given, and the body must have exactly that many bytes.

## Cost

None.

## Test

`test_boto3_uploads_through_a_tls_proxy` in `python/tests/test_s3.py`.
