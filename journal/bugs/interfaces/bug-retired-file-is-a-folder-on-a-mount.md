# A retired file was a folder on a mount

Found by an independent attempt to break the fixes of files and series.

## How it showed

`rsync --files-from` replaced the mirror's last copies by empty folders.

## Cause

[The fix for retired runs](bug-rsync-from-an-s3-mount-deletes-a-retired-run.md) called every name within one a folder.

## Fix

Only the retired run itself is one.

## Test

`test_a_mount_finds_a_retired_run_as_a_folder_that_it_cannot_read` in `python/tests/test_s3_side_chunks.py`.
