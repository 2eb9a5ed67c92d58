# With Signature Version 2, the body's SHA-256 is not checked

## How it showed

Found by an independent test of the clients. With Signature Version 2, a body that does not match its `x-amz-content-sha256` is stored.

## Cause

`s3s` checks the header only with a Version 4 signature in a header.

## Fix

The gateway checks it in every other upload, and refuses a value that it cannot check.

## Test

`scripts/repro/interfaces/s3-version-2-ignores-the-bodys-sha256`.
