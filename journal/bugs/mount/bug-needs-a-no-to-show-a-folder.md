# The mount serves nothing in a minority, in doubt, or beside an absent archive

## How it showed

Found by independent tests of the mount and of the clients' record. `get` gave a chunk, and its path gave `EIO`. One absent archive shut every folder above it.

## Cause

A folder was shown only after a majority's `not-found` for a file of its name, and then only after a count or a page of 4,096 records, which opened every archive on it.

## Fix

Any sign of a folder is enough, and a path goes on through a name that is undecided. Listings fold an evicted run without opening its archive, which helps the S3 gateway too. [The decision](../../decisions/mount-names-and-waits.md) has the reasons and the costs.

## Test

`test_a_new_mount_in_a_minority_serves_what_get_does` in `python/tests/test_mount_outages.py`, `test_an_absent_archive_shuts_only_its_own_run` in `python/tests/test_mount.py`, and the table in `crates/mount/src/names/tests.rs`.
