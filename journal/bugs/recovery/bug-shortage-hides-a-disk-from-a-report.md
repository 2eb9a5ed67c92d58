# A shortage of descriptors could hide a disk's copies from a report

**How it showed.** By reading. A server merges its disks' listings, and one disk's success outweighed another's failure. If an index could not be read for want of descriptors or memory,
the walk went on past those copies, or ended. A successor log would then never hear of them, and could call a last copy `not-found`.

**Fix.** A shortage on any disk fails the listing, and the walk starts again.

**Test.** `a_listing_fails_if_a_shortage_has_kept_one_disk_out_of_it` in crates/server/src/core/disk_set.rs.
