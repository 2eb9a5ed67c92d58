# A rotten header pinned a segment

**Found by** an independent test of the store.

**How it showed.** One flipped bit in a record's header kept the space of retired runs taken.

**Cause.** Compaction goes by headers, and scrubs checked only payloads.

**Fix.** A verification checks the header too, and writes the copy again if only that is damaged.

**Test.** `a_scrub_mends_a_header_and_a_destroyed_page_of_the_journal` in crates/store/tests/store/damaged_files.rs.
