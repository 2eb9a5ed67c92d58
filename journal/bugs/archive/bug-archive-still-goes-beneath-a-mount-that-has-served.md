# An archive still went beneath a mount that had served

Found by an independent test of the fixes for archives.

**How it showed.** The log had an archive at MOUNT/2026, and MOUNT was unmounted. `archive` to MOUNT/2027 and `evict` succeeded if the mount point had mode 700 or held any file, and so they did to MOUNT itself. The mount then hid the only copy.

**Cause.** Only the archives that were recorded at the very same place counted as evidence.

**Fix.** So do those at a place around `DEST`, and those within or beside it if the folder around both could be a bare mount point: it is not a mounted file system, and has no other folder.
Refusing beside every missing archive was weighed. It would stop the usual repair of a lost one, which is to archive again next to it.

**Cost and limits.** The first archive in a folder can wait one timeout for a neighbour that hangs. One whose bare mount point has other folders is noticed only by [its recorded mount point](bug-archive-goes-beneath-a-mount-whose-runs-are-retired.md), and [one that has never served](bug-archive-goes-beneath-a-mount-that-never-served.md) may not be.

**Test.** `no_archive_is_made_beside_those_that_a_missing_mount_hides`
