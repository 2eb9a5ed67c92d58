# An export replaces a file although `overwrite` is false

## How it showed

Found by an independent test of the clients. An export with `overwrite=False` destroys a file that another export has finished meanwhile. Both succeed.

Two exports, of a long run and of a short one, are given the same name.

## Cause

The name was checked only at the start, and the finished draft always replaced it.

## Fix

Without `overwrite`, the draft gets its name by a rename that fails if the name is taken. That holds for runs, series and NXmx.

## Test

`scripts/repro/python/export-replaces-a-file-without-overwrite`.
