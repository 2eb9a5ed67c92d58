# A stop gave zeros to a master with a user block

**Found by** an independent test of the fixes of the clients.

## How it showed

SIGTERM ended the mount although the master was open.

## Cause

The mount looked for HDF5's signature only at the start of a file.

## Fix

It also looks at 512 bytes and at each doubling. So a stop reads about 20 small ranges of each open file of a gigabyte that is not HDF5.

## Test

`scripts/repro/interfaces/stop-gives-zeros-to-a-master-with-a-user-block`.
