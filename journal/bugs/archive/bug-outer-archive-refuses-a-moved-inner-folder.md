# An outer run was not archived around a moved inner folder

Found by an independent test of the fixes for archives.

**How it showed.** An evicted scan's folder was moved to another volume and linked. `archive` of its proposal to the same place exited 4, and advised moving away a file that was the scan's only copy.

**Cause.** Through [a link within the run's folder](bug-linked-folder-in-an-archive-is-refused.md), `archive` took only the files of that run's own archive.

**Fix.** It also takes those that an inner run's recorded archive lists. The error no longer gives that advice.

**Test.** `an_outer_run_is_archived_around_an_inner_archive_that_was_moved_and_linked`
