# A killed `put` of a folder showed a Zarr array with zeros

**Found by** an independent test of the fixes of the clients.

## How it showed

The array opened, and read as zeros until the command was repeated.

## Cause

`.zarray` went among the first files.

## Fix

Zarr's metadata goes after all else has succeeded, deepest first. Unlike `upload_folder`, the command does not compare the array with a stored one first.

## Test

`scripts/repro/interfaces/killed-put-shows-a-zarr-array-with-zeros`.
