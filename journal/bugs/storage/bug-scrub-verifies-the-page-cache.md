# A scrub verified the page cache

**Found by** an independent test of suspected bugs.

**How it showed.** On XFS with 16 kB sectors, copies rotted on the device and `scrub` passed them.

**Cause.** Where direct I/O was refused or turned off, reads came from the cache.

**Fix.** Such files drop their cached pages before each read. So do the files of the index before a scrub.

**Cost and limits.** Those disks serve no chunk from the cache, as with direct I/O. A cache that ignores `fadvise`, such as that of ZFS, is not bypassed.

**Test.** `without_direct_io_a_copy_is_still_verified_on_the_device` in crates/store/tests/store/damaged_files.rs.
