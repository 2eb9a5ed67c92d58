# Uploads that a quota refuses use it up

## How it showed

Found by an independent test of the fixes for files and series. Each single-chunk upload that a quota refuses leaves its hidden metadata chunk, which uses up the quota.

## Cause

The metadata [is written before the object](bug-s3-acknowledges-metadata-that-it-drops.md), and a chunk cannot be removed.

## Fix

The gateway first asks whether the quota has room for both. Only uploads that race for the last of the room can still leave their metadata.

## Cost

One more query for an upload with metadata.

## Test

`scripts/repro/s3-refused-uploads-use-up-the-quota`.
