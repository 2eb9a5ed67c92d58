# Python's `download` replaced links and pipes, and opened private files

**How it showed.** `download` to a symbolic link or a named pipe left a plain file in its place. A file of mode 600 came back with 644. The HDF5 exports did the same.

**Cause.** Python had its own draft and rename, which knew nothing of what `get -o` had learnt.

**Fix.** Both call `crates/files/src/saving.rs`. The exports use its last step, and refuse a pipe, since HDF5 must seek.

Testing all three ways alike showed that `get -o` had faults too, now mended. It replaced a link whose file did not exist yet. The umask cut the old mode. It dropped the owner, the group and the access list, and the mode's group bits then applied to other people.
Where the group or the list cannot be kept, those bits now give no more than everyone has.

`/dev/stdout` and `/dev/fd/N` were followed like any link. If the descriptor held a plain file, as with Python's `TemporaryFile`, its holder got no bytes and exit 0, and a file called `#123 (deleted)` appeared. They are now written in place.

**Test.** `python/tests/test_local_files.py`. 21 of its 24 cases failed before the fix.
