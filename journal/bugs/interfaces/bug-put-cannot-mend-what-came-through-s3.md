# The same bytes do not mend a lost file that came by a multipart upload (open)

## How it showed

Found by an independent test of the S3 gateway. The same bytes do not bring back a lost file if it came by a multipart upload.

All three holders of a part are lost, and the operator puts the file again, as the runbook says.

## Cause, by reading

`settle_conflict` (crates/files/src/lib.rs) renews the old parts by reading them from the cluster, although the caller has their bytes. Correct: put exits 0, and the file can be read.

## Fix

Open. No fix has been tried.

## Test

`scripts/repro/put-cannot-mend-what-came-through-s3` is expected to fail.
