# A scrub missed rot in the index

**Found by** an independent test of the store.

**How it showed.** One flipped bit in a file of rows passed `scrub`, and then kept the server from starting.

**Cause.** A scrub read only the rows of copies, through caches. Nothing could rebuild an index.

**Fix.** Each scrub reads every piece of the index and the journal from the device, and fails the disk if it cannot mend them. A start rebuilds a damaged index from the records' headers, as a new incarnation.

**Cost and limits.** Each scrub reads the whole index. A rebuilt index has lost its notes and receipts until the log gives them again, so it does not protect unexplained copies.

**Test.** `after_a_scrub_either_the_damage_is_known_or_a_restart_reads_everything` in crates/store/tests/store/damaged_files.rs.
