# A power cut just after `configure` loses the servers' files and keys

## How it showed

Found by an independent test of the command line. A power cut in a new cluster's first half minute loses its servers' files and its keys, so no server starts.

`configure`, `init`, `server` and an acknowledged `put`, and a power cut before the kernel has written the files of `configure` by itself. Here an ext4 with default options is shut down without flushing.

## Cause

Of the files that `configure` writes, only the cluster's and the authority's were synced.

## Fix

Every key and server's file is synced with its folder, and so are the new folders above them.

## Cost

Four syncs for each server in `configure`.

## Test

`scripts/repro/interfaces/early-power-cut-loses-the-servers-files`. CI leaves it out, since it needs mkfs.ext4 and a loop device.
