# A mirror with a filter deletes its copy of a retired run

## How it showed

Found by an independent test of the mount. Three routes, each of which deleted the last copy. `rsync --delete` or `rclone sync` with a filter on suffixes removed the run's files and exited 0. One that took only `*.h5` removed `RUN.h5`. And after a note was stored under the run's name, a plain `rsync --delete` removed the folder to make room for it.

## Cause

The guard was a `stat` that fails. Both tools try their filter on such a name as on a file's, and drop the error. `RUN.h5` left the listing, and a file won its name from a folder.

## Fix

A folder wins its name. A retired run passes `stat`, keeps `RUN.h5` and `RUN.nxs`, and fails when it is listed or opened. A listing that a retirement overtakes fails at its end. [The decision](../../decisions/mount-names-and-waits.md) has the reasons and the costs.

## Test

`test_no_filter_and_no_note_makes_a_mirror_delete_a_retired_run` and `test_a_listing_that_a_retirement_overtakes_fails` in `python/tests/test_mount.py`, and the table in `crates/mount/src/names/tests.rs`.
