# A restart of the mount gives Zarr and HDF5 fill values

## How it showed

Found by two independent tests, of public reports and of outside specifications. After SIGTERM the folder was empty, and Zarr took each `ENOENT` for a chunk that was never written. The unit opened the same gap after a crash. HDF5 does the same for a master's sources, whatever the error.

## Cause

The mount unmounted at once, and left a folder that anybody could search.

## Fix

The bare folder has no permissions. A mount that Zarr has read stays at a signal, and the next replaces it, in one step if it runs as root. A signal waits until no stored HDF5 file is open.

**Still open.** If the mount is killed, nothing is left to make HDF5 wait, and Zarr 2 swallows every error too. And `fusermount3` demands a folder that its user can search, so the user's own programs can get `ENOENT` in the few milliseconds of a start without root.

## Test

`test_zarr_gets_no_fill_value_while_the_mount_restarts` and `test_a_stop_waits_until_a_master_is_closed` in `python/tests/test_mount_outages.py`. `scripts/repro/interfaces/killed-mount-gives-a-master-zeros` is expected to fail.
