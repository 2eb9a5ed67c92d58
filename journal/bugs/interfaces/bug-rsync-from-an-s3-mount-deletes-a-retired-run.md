# `rsync --delete` from a mount deleted the mirror of a retired run

Found by an independent test of the clients and connectors.

## How it showed

rsync said that files had vanished, and deleted their last copy.

## Cause

s3fs-fuse takes any failure to find a folder's attributes, 410 included, for its absence.

## Fix

To s3fs-fuse, a HEAD of a retired folder says that it is a folder. Listing it then fails with an I/O error, which stops rsync's deletions.

## Test

`test_a_mount_finds_a_retired_run_as_a_folder_that_it_cannot_read` in `python/tests/test_s3_side_chunks.py`.
