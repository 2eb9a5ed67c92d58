# `get -r` stopped for good at a name that the disk refuses

Found by an independent test of the clients.

## How it showed

On a disk that allows no colon, each try stopped at the same log file with exit 1, and left the frames behind it uncopied.

## Cause

Only names that clash with another were left out.

## Fix

`OutputFolder` also counts `EINVAL`, `EILSEQ` and `ENAMETOOLONG` as the name's fault, and `ENOENT` in a folder that exists. So do `archived unpack` and `salvage`, which use it.

## Test

`test_a_name_that_a_disk_refuses_stops_no_other_file` in `python/tests/test_output_folder.py`.
