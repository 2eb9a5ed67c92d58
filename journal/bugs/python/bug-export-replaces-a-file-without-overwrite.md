# An export replaces a file although `overwrite` is false (open)

## How it showed

Found by an independent test of the clients. An export with `overwrite=False` destroys a file that another export has finished meanwhile. Both succeed.

Two exports, of a long run and of a short one, are given the same name.

## Cause, by reading

The name is checked only at the start (python/chunkcast/hdf5.py), and `draft_of` always replaces (_drafts.py).

## Fix

Open. No fix has been tried.

## Test

`scripts/repro/export-replaces-a-file-without-overwrite` is expected to fail.
