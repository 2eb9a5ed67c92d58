# A failed completion of over 1 GiB passed for stored

Found by an independent test of the S3 gateway and the commands.

## How it showed

The servers restarted while `cp` wrote 1,030 MiB into an s3fs-fuse mount. It exited 0, and nothing was stored. A taken ID did the same with no fault.

## Cause

Such a completion sends its 200 first, and had the error only in a body that ended cleanly. s3fs-fuse 1.90, minio-py and `curl --fail` do not read it.

## Fix

The connection is reset after the error, and plain conflicts are found before the status. [The decision](../../decisions/late-failures-of-s3-completions.md) has the options and the cost.

## Test

`test_a_large_completion_that_fails_never_ends_like_a_success` in `python/tests/test_s3_completions.py`, and `a_completion_that_fails_after_its_answer_began_says_why_and_breaks_off`.
