# An archive can still go beneath a missing mount (open)

## How it showed

Found by an independent test of the fixes for archives. The log has an archive at MOUNT/2026, and MOUNT is unmounted.

`archive` to MOUNT/2027 and `evict` succeed if the mount point has mode 700 or holds any file.
So they do to MOUNT itself. Once it is mounted, the run cannot be read.

## Cause, by reading

crates/archive/src/store/folder.rs takes a mount point for a real folder if it has mode 700 or holds any file. crates/tier/src/mounts.rs looks only for archives that are recorded at the very same place.

## Fix

Open. No fix has been tried.

## Test

`scripts/repro/archive-still-goes-beneath-a-mount-that-has-served` is expected to fail.
