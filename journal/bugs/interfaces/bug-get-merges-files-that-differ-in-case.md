# `get -r` merged files that differ in case

Found by an independent test of what the product assumes about other systems.

## How it showed

On a disk that ignores case, it said that 20 files were copied, and the disk had 10.

## Cause

A file was renamed over one that had just been written under another spelling.

## Fix

A name that exists is used only if its folder lists it just so, by `archived unpack` too. Comparing inode numbers was argued down: a FUSE file system may give each spelling its own.

The first version exited 1 when `a` and `a/b` were written at once, which a test of a closed pipe showed.

## Test

`test_names_that_a_disk_takes_for_one_are_not_merged` in `python/tests/test_output_folder.py`.
