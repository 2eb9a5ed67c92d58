# A folder keeps its time when it gains files

## How it showed

Found by an independent test of public reports. An NFS server's listing of a running scan went stale.

## Cause

Every folder had the time of mounting, for an hour at a stretch.

## Fix

A folder's `stat` asks for its run's last commit, which holds for a second. That costs a round trip for each folder in `ls -l`. Files outside every run do not change the top folder's time, since no count has them.

## Test

`test_a_folders_time_changes_with_its_files` in `python/tests/test_mount.py`.
