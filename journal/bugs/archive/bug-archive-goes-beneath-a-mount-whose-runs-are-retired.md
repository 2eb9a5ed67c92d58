# An archive goes beneath a missing mount whose runs are retired (open)

Found by an independent test of the fixes for archives.

**How it shows.** Every run that was archived on a mount is retired, `/etc/fstab` does not list the mount, and it is unmounted. `archive` to the mount point and `evict` succeed. Once it is mounted, the run is `unavailable`. Its only copy is hidden, not lost.

**Cause.** The evidence of a missing mount is a recorded archive that is not there. Retired runs give none.

**Why it is open.** Counting retired runs was weighed, and not built. Their archives may rightly be deleted, so that would refuse an emptied folder that is used again.

**Test.** `scripts/repro/archive-goes-beneath-a-mount-whose-runs-are-retired`, which is expected to fail.
