# Metadata changed after its acknowledgement

Found by an independent attempt to break the fixes of files and series.

## How it showed

Two uploads of the same bytes overlapped. The first got 200 and read its own metadata, and later the other's.

## Cause

In [the first fix](bug-s3-acknowledges-metadata-that-it-drops.md), only an upload that met another's draft wrote a final chunk, and so always won.

## Fix

Every upload writes one before it is acknowledged, and the first stays.

## Cost

Each side chunk is written twice.

## Test

`test_metadata_stays_once_any_upload_is_acknowledged` in `python/tests/test_s3_side_chunks.py`.
