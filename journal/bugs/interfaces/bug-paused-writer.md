# `put` stored half a file whose writer paused

## How it showed

A program wrote part of a file, and kept it open while `put` ran. `put` exited 0, and the ID held that part for ever. Python's `upload` did the same.

## Cause

A file counted as finished if it [did not change](bug-39-put-of-a-changing-file.md).

## Fix

Before it reads the file again, `put` asks for a read lease, which the kernel grants only if nobody has the file open for writing. A writer has 2 s to close it, and then the file is refused and its ID stays free.
A caller that hands over the very descriptor with which it wrote is believed.

The kernel does not tell for another user's file, or over NFS. To refuse those would refuse most uploads at a beamline, so they are stored, once they have been seen unchanged for 2 s.
At first those were counted from the file's own time. A file server sets that, so if its clock was behind, the wait was shorter by as much, or there was none.
They are now counted on the uploader's monotonic clock, from its first look at the file. The last look goes past the cache of a file server's client.

A lease that is granted counts only on ext4, XFS, Btrfs, F2FS, ZFS and tmpfs. At first it counted anywhere, but FUSE grants one without asking the machines that share the file, as cluster file systems may.
A user's own file there got no wait at all, and half of it was stored. Overlayfs grants one while a writer has only a mapping, with the same result. So each `put` of a file in a container's own folders now takes 2 s.

A writer there that paused for longer still had half of its file stored. So on overlayfs, `put` also searches `/proc/*/maps` for a shared mapping of the file that may write, and treats it as a descriptor that is open for writing.
A map's device and inode need not be those of `stat`, as with layers on two file systems, so `put` maps the file itself and looks how that is listed. Each file needs a search that began after its lease; threads that wait for one share it.

That search had two bugs of its own. A program that hung with its map locked, as on a dead file server, made every `put` hang. Another thread now reads the maps, and one that takes 2 s is left out until that reading ends.
That also left out a program that was known to map the file, if the details of its map took 2 s to read, so a writer could be missed. It now counts as a writer, even if it only reads (the test is in `crates/sys/src/mappings.rs`).
And a finished file was refused for as long as another with the same numbers in a map had a writer: one in another layer, or a hard link that was split off by a copy-up. `put` now asks `stat` whether the mapping's path is another file.

So old files wait too, and those of a folder share the wait. `put` of a folder begins with [a first look at every such file](bug-mapped-writer-gets-no-wait.md).

## Cost

A finished file that some program keeps open for writing is refused; `cat FILE | chunkcast put ID -` stores it. If writers cannot be seen, each `put` takes at least 2 s, however old its files are, so a loop of them is slow: put the folder.
Python pays that for each file. That goes for every file system that is not named above. NFS, SMB and Lustre were not tried.

On overlayfs each file also costs a reading of every visible process's map. With 570 processes in view, a folder of 3,000 tiny files took 18 s in the test build, where the release before took 7 s (one run each, on a busy machine).
With 3,400 in view, 500 files took 29 s. Each hung program costs 2 s and a thread, once.

## Why no reader can tell

Suppose that some `put` stores every finished file in a finite time, and never an unfinished one. It knows only what system calls tell it, and the writer need not cooperate.

1. In history A, a program writes the bytes `half`, closes the file, and then sleeps and exits without touching it again. The file is finished, so `put` binds the ID to `half` at some time T, while the program sleeps or after it has gone.
2. History B is the same until T. After T, that program or a new one opens the file and appends the rest.
3. Until T, every call of `put`'s has the same answer in both: bytes, size, times, leases, locks, events and the list of processes. So `put` does the same in B, and binds the ID to an unfinished file. An ID is bound for ever, so nothing after T can mend that.

That contradicts the supposition. A longer wait only moves T, and a `put` that draws its wait at random fails in B as often as it succeeds in A.
The same holds for a writer that keeps the file open where the kernel does not show it, as on another machine: A then has a writer that closed the file, B one that did not, and no call tells them apart.

So one of the premises must go. The writer can cooperate, by renaming the file when it is done, which is the advice. `put` could refuse every file whose writers it cannot see, but step 2 needs no hidden writer, so it would have to refuse all files. Or IDs could take new bytes, which breaks the store's first promise.

## Still open

A pause of more than 2 s looks like the end, as any pause does if the writer closes the file between its writes. By the argument above, no fix is possible.

On overlayfs, a writer that has only a mapping is not seen if `/proc` hides it, as it does another user's or another container's, or if it hangs with its map locked. Such a file is watched for 2 s, like any whose writers cannot be seen.

If a mapped file has the same numbers as a finished one and is deleted, or its writer has other mounts, its path proves nothing. Root tells a deleted one apart through `/proc/PID/map_files`, as `scripts/repro/interfaces/deleted-twin-gets-a-file-refused` shows. The kernel tells no other user, so for them the finished file is refused, and must be piped in.

## Test

`a_file_or_folder_that_changes_while_it_is_read_is_not_called_stored` in `crates/cli/tests/end_to_end/files.rs`, `scripts/repro/interfaces/file-servers-clock-is-behind`, `lease-misses-another-machines-writer`, `lease-misses-a-mapping-on-overlayfs`, `hung-program-holds-up-put` and `mapped-writer-pauses-on-overlayfs`, the one in `crates/sys/src/writers.rs`, and in `python/tests/test_client.py`
`test_a_file_whose_writer_only_pauses_is_refused` and `test_each_file_whose_writers_cannot_be_seen_waits_whatever_its_date_and_threads_wait_together`.
`test_a_file_whose_writer_closes_it_between_writes_is_refused` shows what is left, and is expected to fail.
