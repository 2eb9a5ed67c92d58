# With Signature Version 2, the body's SHA-256 is not checked (open)

## How it showed

Found by an independent test of the clients. With Signature Version 2, a body that does not match its `x-amz-content-sha256` is stored.

## Cause, by reading

crates/s3/src/asked.rs calls the header heeded, but `s3s` checks it only with Version 4.

## Fix

Open. No fix has been tried.

## Test

`scripts/repro/s3-version-2-ignores-the-bodys-sha256` is expected to fail.
