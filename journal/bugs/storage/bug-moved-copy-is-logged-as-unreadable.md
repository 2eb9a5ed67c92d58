# A copy that had moved was logged as unreadable

**Found by** an independent test of the limits.

**How it showed.** `could not read the copy of ID` appeared in plain use, with nothing damaged.

**Cause.** A slow read met the removal of a segment whose copies had moved, and warned before it asked the index again.

**Fix.** It warns only if the index still names that place.

**Test.** `a_read_that_meets_the_removal_of_its_segment_warns_of_nothing`.
