# `archived unpack` left empty files after a power cut

Found by an independent test of the archive.

**How it showed.** Unpacked in place, the only copies of 20 frames had 0 bytes after the cut.

**Cause.** It renamed drafts that were not synced over the files.

**Fix.** Files and folders are synced, and the archive's own plain files are only verified.

**Cost and limits.** Two syncs for each file.

**Test.** `unpacking_in_place_leaves_the_only_copies_alone`. The power cut needs root, and was run outside CI.
