# A file that was being written through a mapping got no wait

## How it showed

Another user's program filled a file through a memory map, with a write every second. `put` of its folder exited 0, and stored a part of it for ever. So did `put` of that file alone, if it was large.
Python's `upload` had both faults, and could refuse such a file once and store it on the retry.

## Cause

A file whose writers cannot be seen must be [seen unchanged for 2 s](bug-paused-writer.md). Those were counted from the first look at its size and time, but a write to a mapped page that is dirty already changes neither.
So if the upload came to those bytes 2 s after that look, it compared two readings that were only milliseconds apart.

## Fix

The 2 s begin when all the bytes have been read. So that its files still share the wait, `put` of a folder first reads and hashes each whose writers cannot be seen. That look counts only if the upload reads the same bytes.

Python's `upload` let a file share the wait of an earlier upload from its folder, by a look at its size and time alone. Now each file has a wait of its own.
A library should not read files that it was not given: closing one drops the program's own locks on it, and opening one can recall it from tape.

## Cost

Such a folder is read once more, before its first file is sent and again when it is resumed. If it is larger than memory and reading is the bottleneck, as it may be over NFS, `put` takes up to twice as long; not measured.
A single file of this kind takes 2 s more than its reading, where the two used to overlap. Files whose writers can be seen are only opened once more.

In Python, each such file takes 2 s, where a folder of them took 2 s in all. A loop over a thousand takes over half an hour. The waits of threads overlap: 1,000 small files took 20 s on 100 threads.

## Test

`scripts/repro/interfaces/mapped-writer-of-another-user`, and `test_a_mapped_file_is_watched_after_a_slow_read_and_again_on_a_retry` in `python/tests/test_client.py`.
`test_a_mapped_file_is_refused_although_another_in_its_folder_has_waited` is there too.
