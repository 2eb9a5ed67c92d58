# A recursive `fs.put` left out a linked folder

## How it showed

Found by an independent test of the Python package. The call succeeded, and stored none of that folder's files.

## Cause

fsspec hands such a link to `put_file`, which took it for a folder that fsspec walks.

## Fix

`put_file` walks it, and refuses a link to a folder above it.

## Test

`scripts/repro/python/fsspec-put-skips-a-linked-folder`.
