# A file that was being written through a mapping got no wait

## How it showed

Another user's program filled a file through a memory map, with a write every second. `put` of its folder exited 0, and stored a part of it for ever. So did `put` of that file alone, if it was large.
Python's `upload` had both faults, and could refuse such a file once and store it on the retry.

## Cause

A file whose writers cannot be seen must be [seen unchanged for 2 s](bug-paused-writer.md). Those were counted from the first look at its size and time, but a write to a mapped page that is dirty already changes neither.
So if the upload came to those bytes 2 s after that look, it compared two readings that were only milliseconds apart.

## Fix

The 2 s begin when all the bytes have been read. So that its files still share the wait, `put` of a folder first reads and hashes each whose writers cannot be seen. That look counts only if the upload reads the same bytes.
Python forgets a file's look once it has used it.

## Cost

Such a folder is read once more, before its first file is sent and again when it is resumed. If it is larger than memory and reading is the bottleneck, as it may be over NFS, `put` takes up to twice as long; not measured.
A single file of this kind takes 2 s more than its reading, where the two used to overlap. Files whose writers can be seen are only opened once more.

## Still open

Python's `upload` lets a file share the wait of an earlier upload from the same folder, and that look is still at its size and time alone. Such a file gets no wait, however often its writer writes.

Two fixes are possible, and neither was tried. To read the other files is no work for a library that was not given them: closing one drops the program's own locks on it, and opening one can recall it from tape.
To share no wait costs 2 s for each file, so a thousand would take over half an hour, and a writer that pauses for longer would be missed all the same.

## Test

`scripts/repro/mapped-writer-of-another-user`, and `test_a_mapped_file_is_watched_after_a_slow_read_and_again_on_a_retry` in `python/tests/test_client.py`.
`test_a_mapped_file_that_has_shared_anothers_wait_is_refused` is expected to fail.
