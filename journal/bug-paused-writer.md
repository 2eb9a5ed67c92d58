# `put` stored half a file whose writer paused

## How it showed

A program wrote part of a file, and kept it open while `put` ran. `put` exited 0, and the ID held that part for ever. Python's `upload` did the same.

## Cause

A file counted as finished if it [did not change](bug-39-put-of-a-changing-file.md).

## Fix

Before it reads the file again, `put` asks for a read lease, which the kernel grants only if nobody has the file open for writing. A writer has 2 s to close it, and then the file is refused and its ID stays free.
A caller that hands over the very descriptor with which it wrote is believed.

The kernel does not tell for another user's file, or over NFS. To refuse those would refuse most uploads at a beamline, so they are stored, once they have been left alone for 2 s.
At first a time in the future counted as old, so a file server whose clock was ahead got no such wait. A longer pause then looks like the end, as it does if the writer closes the file between its writes. Nothing that a reader can see tells these apart, so no fix is possible.

## Cost

A finished file that some program keeps open for writing is refused; `cat FILE | chunkcast put ID -` stores it. A fresh file whose writers cannot be seen takes up to 2 s longer, and so does each such file that is dated in the future. NFS and SMB were not tried.

## Still open

A file's age is this machine's time less the file's, which a file server sets. If that server's clock is behind, the wait is shorter by as much, and from 2 s on there is none. Then any pause that outlasts `put`'s two reads looks like the end.
That was found by reading. The fix left to try is to count the 2 s on `put`'s own clock, from its first look at the file. Old files would then wait too, so the files of a folder would have to share one wait.

## Test

`a_file_or_folder_that_changes_while_it_is_read_is_not_called_stored` in `crates/cli/tests/end_to_end/files.rs`, `test_a_file_whose_writer_only_pauses_is_refused` in `python/tests/test_client.py`,
and those in `crates/sys/src/writers.rs`. `test_a_file_whose_writer_closes_it_between_writes_is_refused` and `a_file_from_a_server_whose_clock_is_behind_is_given_that_time_too` show what is left, and are expected to fail.
