# The soak's mount gave errors with no cause, and its memory crept

## How it showed

Found by [the soak of 0.3.0](../../runs/release-0.3.0.md). In an hour the mount refused 89 calls with `EIO`, and its memory and the servers' space still grew by 5%.

## Cause

The soak retires the runs that its reader visits, and did not ask why a call had failed. The memory is that of the names which the kernel knows. The soak had not reached their bound of 200,000.

## Fix

The mount needed none. `scripts/soak` now asks for the stage of each run that gives an error, and prints any error that a retirement does not explain.

## Test

In a soak of 15 minutes with 162,000 frames, the mount gave 11,917 files and 18 errors, all of retired runs. Its memory grew from 618 to 675 MiB.
A mount that listed a million names, in 20 runs that were retired in turn, had 113 MiB after 200,000, at most 161 MiB, and 134 to 140 MiB for the last 250,000.

**Still open:** the servers' space grew from 5.5 to 6.3 GB in that soak. No run has been long enough to show where it ends.
