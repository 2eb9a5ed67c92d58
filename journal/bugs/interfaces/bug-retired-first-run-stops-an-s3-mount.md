# s3fs-fuse cannot mount a bucket whose first run is retired (open)

## How it showed

Found by an independent test of earlier tests' leads. Once the run that sorts first in a bucket is retired, s3fs-fuse can never mount that bucket again.

Retire a bucket's oldest run, and mount the bucket.

## Cause, by reading

s3fs checks a bucket by a listing with no delimiter, which is 410 if no key comes before a retired run (crates/s3/src/listing.rs). s3fs then says "unable to connect".

## Fix

Open. No fix has been tried.

## Test

`scripts/repro/retired-first-run-stops-an-s3-mount` is expected to fail. CI leaves it out, since it needs s3fs-fuse.
