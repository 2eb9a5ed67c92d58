# A range read could take several timeouts

**Found** by a review of files. On a slow link, a read of a range ended long after its timeout.

**Cause.** If the first answer could be part of a manifest, `Files::open_range` located the file and then read it again, or read its list of parts. Each step had a whole timeout.

**Fix.** These steps share one timeout, and a file of one chunk is not read again (crates/files/src/reader.rs). Each part of a large file has its own timeout, as in a read of the whole file.

**Test.** `the_steps_that_open_a_range_share_one_timeout` in crates/cli/tests/end_to_end/files.rs.
