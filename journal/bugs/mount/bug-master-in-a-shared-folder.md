# Other users can read a master in the temporary folder

## How it showed

Found by an independent test of the mount. The user `nobody` read each `RUN.nxs`, with its `user_data`, while it was written.

## Cause

The temporary folder had the mode 755.

## Fix

It has 700.

## Test

`test_a_slow_master_is_written_once_where_no_other_user_can_read` in `python/tests/test_mount_series.py`.
