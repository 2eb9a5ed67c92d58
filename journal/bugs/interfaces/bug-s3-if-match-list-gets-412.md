# The gateway takes a list in `If-Match` for one tag

## How it showed

Found by an independent test of the clients. A GET whose `If-Match` lists the object's ETag and another gets 412, and with `If-None-Match` 200 in place of 304.

## Cause

`s3s` takes the whole list for one tag, and `If-Range` was not read.

## Fix

crates/s3/src/conditions.rs reads all three from the headers.

## Test

`scripts/repro/interfaces/s3-if-match-list-gets-412`, and `test_a_range_is_served_only_of_the_object_that_if_range_names`.
