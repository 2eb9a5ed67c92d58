# fsspec took other IDs for a folder's marker

**Found** by an independent test of the connectors. Listings and a recursive `get` said nothing of an ID that began with a slash, or of a chunk with bytes whose ID ended in one.

**Cause.** [The fix for empty folders](bug-empty-folder-stops-a-recursive-get.md) took both for markers.

**Fix.** A marker is empty, and the root has none. Both now get the warning or error of any ID that is no path.

**Test.** `test_bytes_under_a_folders_name_are_not_left_out_in_silence`, `scripts/repro/python/fsspec-hides-ids-that-begin-with-a-slash` and `scripts/repro/python/fsspec-get-drops-a-chunk-whose-id-ends-in-a-slash`.
