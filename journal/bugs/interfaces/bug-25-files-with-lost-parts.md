# Files that had lost a part passed every check after `recover`

## How it showed

`scripts/repro/interfaces/recover-hides-files-with-lost-parts`: `recover` named nothing and `ls --missing` found nothing, but `get` failed.

## Cause

Both looked only at records. A part whose copies and record are all lost is missed only by the file's part list.

## Fix

`crates/cli/src/lost_files.rs` reads each file's part list, and looks up each part. `recover` prints the files that need a chunk with no record or no
copy, and names those that it could not check. `ls --missing` calls them `unreadable` and exits 3, also for a small file with no copy. `status`
[shows the loss too](bug-healthy-with-a-lost-part.md).

## Cost

`recover` lists every record once more, `ls --missing` lists its run three times in place of two, and each makes one lookup for each part. That was
not measured. Their JSON has new entries: `files_that_lost_a_part`, `files_not_checked`, and `unreadable`.

## Test

`a_file_that_has_lost_a_part_is_named_by_recover_and_by_ls_missing` in `crates/cli/tests/end_to_end/files.rs`.
