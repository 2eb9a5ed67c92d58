# `evict` trusted a file system that had aborted

Found by an independent test of what the code assumes of devices and services.

**How it showed.** An archive was copied to an ext4 that then aborted. `archive` and `evict` succeeded, and after a new mount the disk had no file.

**Cause.** `EROFS` from fsync was taken for a read-only medium.

**Fix.** It is a failure.

**Test.** `only_an_image_is_excused_from_fsync` has the rule. The real case needs root and a loop device, and was run outside CI.
