# A refused folder that was full or read-only kept its server's other disks out

## How it showed

`scripts/repro/recovery/bare-folder-stops-the-other-disks`: a server booted without its second disk. An old copy of the store lay beneath the mount point, on a file system that took no write. The server ended at every start, and its sound disk never served.

## Cause

The log [refused that store](bug-04-late-mount.md), even if the server had already given it up. The server could not write `mount-in-doubt`, so its next start did not wait, and was refused again.

## Fix

The log neither judges nor remembers the site of a disk that has failed. A server that cannot note a refusal fails that disk, and registers with its others. If it has no other, it ends as before.

## Cost

That disk's copies are rebuilt at once, without the wait of 60 s for the mount. No format changed.

## Test

The script, which runs in CI, and `the_site_of_a_disk_that_has_failed_is_neither_refused_nor_remembered`.
