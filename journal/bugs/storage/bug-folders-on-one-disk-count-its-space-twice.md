# Two data folders on one disk count its space twice (open)

## How it showed

Found by an independent test of the operator's tools. Data folders that share a file system each count all its free space, so `status` promises a multiple of what writes get.

`more_data` names a second folder on the `data` disk.

## Cause, by reading

`DiskSet::space` (crates/server/src/core/disk_set.rs) adds the stores' figures, and nothing compares their devices.

## Fix

Open. No fix has been tried.

## Test

`scripts/repro/folders-on-one-disk-count-its-space-twice` is expected to fail. CI leaves it out, since it needs several GB of memory.
