# `put` of a changing file stored bytes that it never held

## How it showed

`scripts/repro/interfaces/put-of-a-changing-file`: exit 0, and the ID held the old beginning and the new end for ever. Folders and Python's `upload` were the
same.

## Cause

Nothing looked at the file again.

## Fix

Before the commit, a plain file is read again, and must have the same hash, size and time as before. The time alone would miss writes through a memory
map. A folder is listed again at the end, and `put` exits 2 if it differs. A file whose writer pauses for the whole upload is [another bug](bug-paused-writer.md).

## Cost

Each file is read and hashed twice, which was not measured. A refused file's parts keep their space until its run is retired. A folder's list of files
is kept in memory.

## Test

`a_file_or_folder_that_changes_while_it_is_read_is_not_called_stored` in `crates/cli/tests/end_to_end/files.rs`, and
`test_a_file_that_changes_while_it_is_read_is_refused` in `python/tests/test_client.py`.
