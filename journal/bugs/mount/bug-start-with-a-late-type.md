# A series whose `start` has its type late has no `RUN.h5`

## How it showed

Found by an independent test of the mount. A relay sorted the keys, so the masks came first. The series exported well, and its files were `ENOENT`.

## Cause

Only the first 4 kB were searched.

## Fix

If those begin a CBOR map and the run has an image, the receiver's parser reads all of it.

## Test

`test_a_start_may_have_its_type_after_its_masks` in `python/tests/test_mount_series.py`.
