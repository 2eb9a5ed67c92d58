# A new archive hid chunks that `recover` had lost

Found by an independent test of the archive.

**How it showed.** While the first archive was not mounted, the run was archived elsewhere and evicted. A frame that only the first had was `not-found`.

**Cause.** Counts stood in for an index that could not be read, and any retired run excused them.

**Fix.** After `recover`, an archive that cannot be read is replaced only by one with the same manifest, or with `--give-up-old`. `evict` also compares the archives of inner runs.

**Cost and limits.** The refusal comes after the copy, since only then is the manifest known.

**Test.** `an_archive_that_cannot_be_compared_after_recover_is_given_up_only_by_name`
