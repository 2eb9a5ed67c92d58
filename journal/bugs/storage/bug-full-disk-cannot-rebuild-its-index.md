# A full disk could not rebuild its index, and served nothing

Found by reading the store's code.

**How it showed.** A store had to rebuild its index while something else kept its disk full. It did not open, so none of its copies was served. Nor did a read-only disk whose index or journal was damaged.

**Cause.** `reindex::begin` removes the old index and journal, and the new ones need room. Nothing served copies from the segments alone.

**Fix.** A start that finds no room opens the store as it does a read-only one. If that finds no sound index, it builds one in memory from the records' headers. The disk serves readers and healing, and backs no claim.

**Cost.** The disk counts as failed until a restart with room. The index in memory stops at about four million copies, which take a gigabyte. It has no notes, so a minority cannot read those copies. No format changed.

**Test.** `a_full_disk_serves_its_copies_although_its_index_must_be_rebuilt`, `a_read_only_disk_serves_its_copies_whatever_has_happened_to_its_journal`, `a_rebuild_that_found_no_room_ends_once_there_is_some` and `scripts/repro/storage/full-disk-cannot-rebuild-its-index`.
