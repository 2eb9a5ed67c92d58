# Uploads that a quota refuses use it up (open)

## How it showed

Found by an independent test of the fixes for files and series. Each single-chunk upload that a quota refuses leaves its hidden metadata chunk, which uses up the quota.

## Cause, by reading

`side_chunks::save_with` (crates/s3) writes the metadata before the object. That came with the fix for metadata that was acknowledged and dropped.

## Fix

Open. No fix has been tried.

## Test

`scripts/repro/s3-refused-uploads-use-up-the-quota` is expected to fail.
