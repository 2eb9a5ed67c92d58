# A client's cache hid a writer on the file server

**How it showed.** A program filled a file through a memory map, and `put` read it through a FUSE mount that caches. `put` exited 0, and stored a part of it for ever. Python's `upload` shares the code.

**Cause.** Such a writer [changes no size and no time](bug-mapped-writer-gets-no-wait.md), so only the second reading can show it. That reading came from the cache that the first had filled.

**First fix.** After the wait, the file's cached bytes were dropped. But the kernel keeps pages that a program on this machine has mapped, so with a viewer holding a read-only mapping, `put` still stored the unfinished bytes.

**Fix.** Unless its file system is known to be local, a file is read with `O_DIRECT` (`crates/sys/src/fresh.rs`). Both readings are direct. If only the second were, the first would see the same old pages at each try, and a finished file would be refused until the viewer quit.
The flag is set on the open descriptor for the length of each read, since standard input cannot always be opened again.

Python's `upload` reads a path or a plain open file in the same way. Any other object, such as a `GzipFile`, reads through the cache by itself. So its file is hashed through the cache beforehand and directly afterwards, and is refused if the two differ.

**Limits.** Only FUSE was tried, not NFS, SMB or Lustre. A file system that answers a direct read from a cache of its own shows nothing of its writer, which is [the case of a writer that pauses](bug-paused-writer.md#why-no-reader-can-tell).

**Cost.** Such a file crosses the network twice, and a third time in `put` of a folder, even if it fits in memory. Direct reads have no read-ahead, so each takes 8 MiB.

## With no direct reads

If the file system refuses `O_DIRECT`, a viewer's mapping keeps old pages in the cache, and both readings see those. So at the file's end its pages are dropped, and the file is refused if `mincore` says that any has stayed.
The kernel says so of every file that the user neither owns nor may write. On such a file system those must be piped in.

## Test

`scripts/repro/interfaces/file-servers-bytes-are-cached` and `file-servers-bytes-are-mapped`, and `python/tests/test_remote_files.py`. Each was seen to fail without its fix.
`scripts/repro/interfaces/file-server-refuses-direct-reads` has the case with no direct reads.
