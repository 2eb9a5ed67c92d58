# `get -r` wrote one scan over another through a link

Found by an independent test of the command line.

## How it showed

With `latest -> scan2` in the folder, it exited 0 with scan1's bytes in scan2's files.

## Cause

Nothing checked that two IDs had not come to one file.

## Fix

`OutputFolder` saves names that pass a link last, replaces nothing through one, and adds files only through one that leads outside. Refusing every link was argued down, since a folder that was put with its links could then not be checked.

## Test

`test_nothing_is_written_through_a_link_into_another_files_place` in `python/tests/test_output_folder.py`.
