# A missing journal went unnoticed

**Found by** an independent test of the store.

**How it showed.** Servers whose journal was deleted stayed `healthy`, acknowledged writes, and did not start again.

**Cause.** Only segments were checked for their names and lengths.

**Fix.** Each append to the journal checks its file, and measurements check the journal, the index and the label. A start with no journal rebuilds the index.

**Cost and limits.** One `fstat` for each append.

**Test.** `nothing_is_confirmed_in_a_file_that_was_just_deleted_or_cut` in crates/store/tests/store/damaged_files.rs. Two tests in damage.rs demanded that such a store does not open. They now demand that it has every copy.
