# s3fs-fuse cannot mount a bucket whose first run is retired

## How it showed

Found by an independent test of earlier tests' leads. Once the run that sorts first in a bucket is retired, s3fs-fuse can never mount that bucket again.

Retire a bucket's oldest run, and mount the bucket.

## Cause

s3fs checks a bucket by a listing with no delimiter, which is 410 if no key comes before a retired run.

## Fix

That listing gets the delimiter `/`, so the run is a folder in it. s3fs reads only its status.

## Test

`scripts/repro/interfaces/retired-first-run-stops-an-s3-mount`. CI leaves it out, since it needs s3fs-fuse, and runs `test_a_mount_can_check_a_bucket_whose_first_run_is_retired`.
