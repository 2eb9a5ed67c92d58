# Writes hid a shortened segment

**Found by** an independent test of the store.

**How it showed.** A segment was truncated while it took writes, and the cluster stayed `healthy` without its copies.

**Cause.** The length was checked only when the file was opened, and the next write made it long again.

**Fix.** It is checked before each write and after each sync.

**Cost and limits.** Two `fstat`s for each append. A cut between the check and the write is left to the scrub.

**Test.** `nothing_is_confirmed_in_a_file_that_was_just_deleted_or_cut` in crates/store/tests/store/damaged_files.rs.
