# Two data folders on one disk count its space twice

## How it showed

Found by an independent test of the operator's tools. Data folders that share a file system each count all its free space, so `status` promises a multiple of what writes get.

`more_data` names a second folder on the `data` disk.

## Cause

`DiskSet::space` (crates/server/src/core/disk_set.rs) adds the stores' figures, and nothing compares their devices.

## Fix

A server's stores on one device divide its free space, and all of them leave the reserve of a voter there.

## Cost

Folders on one device that have a project quota each are counted short. Datasets that share a pool have different devices, and still count its space once each.

## Test

`stores_on_one_file_system_count_its_space_once_and_all_leave_the_voters_reserve`, and `scripts/repro/storage/folders-on-one-disk-count-its-space-twice`.
