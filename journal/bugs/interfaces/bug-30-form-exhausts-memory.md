# One request with no key exhausted the S3 gateway's memory

## How it showed

`scripts/repro/interfaces/s3-form-exhausts-memory` sent a form's file one byte at a time, and the gateway grew by 1 GiB. A request signed for the service `sts`,
with a known key ID and a false signature, did the like with 128 MiB for each connection.

## Cause

`s3s` gathers these bodies before it knows their sender, as a list of the pieces that hyper gave it. Its limits count their bytes, but each piece
keeps a whole read buffer alive.

## Fix

Every request's body is copied into blocks of 32 KiB before `s3s` sees it (`crates/s3/src/blocks.rs`). A form's boundary is bounded too, since `s3s`
may hold one for each block.

`s3s` also gathers each chunk of an `aws-chunked` body whole, at whatever size its sender states. That needs a key, and is now bounded by the upload's
size and by 64 MiB.

## Cost

One more copy of each uploaded byte, which was not measured, and 32 KiB for each connection. A sender must fill a block, not send a byte, within each
minute.
A chunk of over 64 MiB is refused.

## Test

`test_a_body_in_tiny_pieces_takes_no_more_memory_than_its_bytes` and `test_a_chunk_larger_than_its_upload_is_not_gathered`
in `python/tests/test_s3.py`.
