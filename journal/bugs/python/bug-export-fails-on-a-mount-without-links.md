# An export failed on a mount with no hard links

## How it showed

Found by an independent test of the fixes for Python. A finished export to rclone's mount was thrown away with EIO.

## Cause

[The rename that replaces nothing](bug-export-replaces-a-file-without-overwrite.md) needs `RENAME_NOREPLACE` or a hard link.

## Fix

Where both fail, the name is taken with `O_EXCL`, and the draft replaces that empty file.

## Test

`scripts/repro/python/export-fails-on-a-mount-without-links`.
