# The retry of `fs.put` stored an array within its own folder

**Found by** an independent test of the fixes of the clients.

## How it showed

After an outage the same call succeeded with `scan.zarr/scan.zarr/`, and the name could never take the array.

## Cause

fsspec, like `cp`, puts a folder into a target that exists. The chunks of the first try had made that.

## Fix

`put` and `copy` of Zarr raise `BadInput` if the target has no last slash, and holds only names that the source has too. Repeating the call with both slashes settles it. A plain folder keeps the rule of `cp`, since nothing reads as zeros there.

## Test

`test_a_repeated_call_stores_no_array_within_itself`.
