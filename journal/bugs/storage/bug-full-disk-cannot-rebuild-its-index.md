# A full disk cannot rebuild its index (open)

Found by reading the store's code.

**How it showed.** A simulated store must rebuild its index while something else keeps its disk full. It does not open, so none of its copies is served. A start with room brings them back.

**Cause.** `reindex::begin` removes the old index and journal, and the new ones need room. Nothing serves copies from the segments alone.

**Fix.** Open. No fix has been tried.

**Test.** `a_full_disk_serves_its_copies_although_its_index_must_be_rebuilt` is expected to fail. `a_rebuild_that_found_no_room_ends_once_there_is_some` shows the way out.
