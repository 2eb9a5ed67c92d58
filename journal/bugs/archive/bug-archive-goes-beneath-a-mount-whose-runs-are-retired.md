# An archive went beneath a missing mount whose runs were retired

Found by an independent test of the fixes for archives.

**How it showed.** Every run that was archived on a mount was retired, `/etc/fstab` did not list the mount, and it was unmounted. `archive` to the mount point and `evict` succeeded. Once it was mounted, the run was `unavailable`.
The same happened if the bare mount point had other folders, if its archives had been moved away, or if the mount lay within `DEST`.

**Cause.** Nothing recorded that a folder had been a mount point. `archive` guessed it from archives that were not there, and a retired run's may rightly be deleted.

**Fix.** Each order for an archive names the mount point that took it. The log keeps all orders, so they serve as a second `/etc/fstab`: no archive is made beneath a recorded mount point on which nothing is mounted.
A mark beneath that mount point overrides it. So the machine that exports the files can archive there, and an operator can say that a mount is gone.

**Cost.** The order's place has the mount point after a NUL. Older orders keep their bytes and signatures, but an earlier release cannot read a new one's place. Admins may now read the log's orders.
The first archive in a folder reads them all, 32 to a request. So does one whose way ends in a folder with no other in it. A mount that is given up takes one `mkdir`.

**Limits.** Orders of earlier releases name no mount, so [the guesses](bug-archive-still-goes-beneath-a-mount-that-has-served.md) stay. Nor is one recorded if it and the place have over 512 bytes together. [A mount that has never served](bug-archive-goes-beneath-a-mount-that-never-served.md) is not known.

**Test.** `scripts/repro/archive/archive-goes-beneath-a-mount-whose-runs-are-retired`, `scripts/repro/archive/archive-goes-beneath-a-mount-with-other-folders`, `an_archive_with_no_mount_has_the_bytes_that_earlier_releases_stored`
