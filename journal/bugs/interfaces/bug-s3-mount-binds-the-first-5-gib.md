# s3fs-fuse bound an ID to the first 5 GiB of a larger file

Found by an independent test of the S3 gateway and the commands.

## How it showed

`cp` of 5,130 MiB into a mount with default options failed, and left the first 5,120 MiB under the ID as a whole file.

## Cause

s3fs completes an upload in the write that reaches `max_dirty_data`, and means to replace the object later.

## Fix

The gateway refuses a mount's completion of 5 GiB up to one write more, and names `-o max_dirty_data=-1`.

A sign that holds for any `max_dirty_data` was sought in s3fs's source, and there is none. In 1.90 such an upload still has the times of the file's creation, but so has a finished file that was written within one second. The newest source sets them at every write. So a user who lowers that option, or calls `fsync` in mid-file, stores the file as it stands, and the reference says so.

## Cost

A finished file of just that size cannot be stored through s3fs-fuse.

## Test

`test_the_first_5_gib_that_a_mount_uploads_leave_the_name_free` in `python/tests/test_s3_completions.py`.
