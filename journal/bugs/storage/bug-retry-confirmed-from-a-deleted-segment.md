# A retry was confirmed from a deleted segment

**Found by** an independent test of the store.

**How it showed.** A segment was deleted on all three holders just after a read. The stores failed, and a later `put` was still acknowledged.

**Cause.** A failed store went on verifying, through a descriptor of the deleted file.

**Fix.** A failed store confirms nothing, and a verification checks that its file still has a name.

**Cost and limits.** One `fstat` for each verification.

**Test.** `a_missing_or_shortened_file_needs_no_scrub_and_a_failed_store_confirms_nothing` in crates/store/tests/store/damaged_files.rs.
