# A file that had lost its part list could not be retired

**How it showed.** A file with no run had its manifest but no part list. `retire --chunk` of it said `unavailable`, however often it was tried. So did `retire` of any other part in its folder, since that file might need it.
A recovery that loses chunks can leave such a file, and any writer's key can make one up.

**Cause.** `retire` reads the list to say which parts can be freed next, and took its absence for a passing failure.

**Fix.** If a majority says that the list is not stored, `retire` deletes the file and names no parts. That frees the other parts in its folder too.

**Cost.** Any parts of that file keep their space, and `retire` cannot name them.

**Test.** `a_file_that_has_no_part_list_can_be_retired` in `crates/cli/tests/end_to_end/files.rs`.
