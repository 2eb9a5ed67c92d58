# The second restart gave Zarr zeros

**Found by** an independent test of the fixes of the clients.

## How it showed

A job of root's had an array open. The second process unmounted, and the empty folder read as fill values.

## Cause

Only the first process had served the metadata, by which the mount knows of Zarr.

## Fix

A mount that has replaced a dead one stays at its stop too. The cost: after a crash, only `fusermount3 -uz` clears the folder.

## Test

`scripts/repro/interfaces/second-restart-of-the-mount-gives-zarr-zeros`.
