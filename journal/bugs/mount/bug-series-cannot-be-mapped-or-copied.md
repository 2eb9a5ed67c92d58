# `RUN.h5` cannot be mapped, and `cp` skips a running one

## How it showed

Found by independent tests of the mount and of public reports. A shared `mmap` gave `ENODEV` if frames had over 64 KiB. `cp` of a running series said that it was replaced, in 70% of tries.

## Cause

Files that bypass the page cache need `FUSE_DIRECT_IO_ALLOW_MMAP`. Each state of a series is an inode of its own, and `stat` and `open` found two.

## Fix

The mount asks for that flag. A thread finds the state that it has just looked up for another 0.25 s, unless it has opened it. Trusting the name for all callers would have hidden new frames from a program that opens the file twice. One inode number for all states would have made HDF5 share the older opening.

## Test

`test_a_series_of_large_frames_can_be_mapped` and `test_a_running_series_is_the_same_file_at_stat_and_at_open` in `python/tests/test_mount_series.py`.
