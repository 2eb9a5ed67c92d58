# Uploads that a quota refuses use it up

## How it showed

Found by an independent test of the fixes for files and series. Each single-chunk upload that a quota refuses leaves its hidden metadata chunk, which uses up the quota.

## Cause

The metadata [is written before the object](bug-s3-acknowledges-metadata-that-it-drops.md), and a chunk cannot be removed.

## Fix

The gateway first asks whether the quota has room for both. An upload can still leave its metadata if it races for the last of the room, or if its list of parts is what does not fit.

The race cannot be closed. The log commits one ID at a time, reserves no room, and removes no single chunk of a run. With the metadata written second, an object would be stored without it, which is worse than up to 8 KiB of a quota. A refused upload's parts stay in the same way.

## Cost

One more query for an upload with metadata.

## Test

`scripts/repro/interfaces/s3-refused-uploads-use-up-the-quota`. `test_a_refused_upload_leaves_no_metadata` is expected to fail.
