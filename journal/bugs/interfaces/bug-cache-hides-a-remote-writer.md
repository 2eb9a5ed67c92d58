# A client's cache hid a writer on the file server

**How it showed.** A program filled a file through a memory map, and `put` read it through a FUSE mount that caches. `put` exited 0, and stored a part of it for ever. Python's `upload` shares the code.

**Cause.** Such a writer [changes no size and no time](bug-mapped-writer-gets-no-wait.md), so only the second reading can show it. That reading came from the cache that the first had filled.

**Fix.** After the wait, the file's cached bytes are dropped, unless its file system is known to be local. NFS, SMB and Lustre were not tried. A file system that keeps a cache of its own, outside the kernel's, can still hide such a writer.

**Still open.** The kernel keeps pages that a program on this machine has mapped. With another process holding a read-only mapping of the file, the script's `put` stored the unfinished bytes. When that process had unmapped it first, `put` refused the file. No fix was tried; a second reading with `O_DIRECT` might be one.

**Cost.** Such a file crosses the network once more, even if it fits in memory.

**Test.** `scripts/repro/file-servers-bytes-are-cached`, which runs in CI and was seen to fail without the fix. `scripts/repro/file-servers-bytes-are-mapped` shows what is still open, and is expected to fail.
