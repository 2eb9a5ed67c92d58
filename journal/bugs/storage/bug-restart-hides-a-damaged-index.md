# A restart hid a damaged index

**Found by** an independent test of the store.

**How it showed.** A disk failed for rot in its index. After a restart it was `healthy`, and could not read those copies.

**Cause.** The failure was only in memory, and a start read few rows.

**Fix.** Every start verifies the whole index, and rebuilds it if need be. A mark on the failed disk was weighed, but such a disk may take no write, and a mark misses rot that comes while the server is stopped.

**Cost and limits.** A start takes as much longer as reading the index does. Not measured.

**Test.** `a_start_brings_back_every_copy_whatever_has_happened_to_the_index_or_the_journal` in crates/store/tests/store/damaged_files.rs.
