# The gateway takes a list in `If-Match` for one tag (open)

## How it showed

Found by an independent test of the clients. A GET whose `If-Match` lists the object's ETag and another gets 412, and with `If-None-Match` 200 in place of 304.

## Cause, by reading

The whole list is compared as one tag (operations.rs). `If-Range` is not read at all.

## Fix

Open. No fix has been tried.

## Test

`scripts/repro/s3-if-match-list-gets-412` is expected to fail.
