# An upload with no metadata erased that of a rival

## How it showed

Found by an independent test of the fixes for the S3 gateway. Two uploads of the same bytes got 200, one with metadata. Of 200 such objects, 18 had none.

## Cause

The plain upload took the rival's draft for [a failed upload's](bug-s3-acknowledges-metadata-that-it-drops.md), and wrote an empty final chunk.

## Fix

It writes an empty [revision](bug-s3-metadata-changes-after-a-read.md), which hides only the draft. The rival's final chunk still counts.

## Test

`scripts/repro/interfaces/s3-plain-upload-erases-a-rivals-metadata`.
