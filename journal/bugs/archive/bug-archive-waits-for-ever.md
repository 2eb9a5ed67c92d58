# `archive` waited for ever for a place that hung

Found by a reading of the guide and the code.

**How it showed.** `archive`, `archived`, `tier` and `recover --archive` had no timeout for a folder.

**Cause.** Only the reads of `evict` had one.

**Fix.** A store cannot be opened without a patience, which holds for all its calls.

**Cost and limits.** A recall from tape that takes longer than `--timeout` now fails.

**Test.** `archive_gives_up_on_a_place_that_hangs`
