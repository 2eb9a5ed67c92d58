# A scrub read the cache of an ext4 with `data=journal`

**Found by** an independent test against the manuals of Linux.

**How it showed.** Three copies rotted one after another, every scrub passed, and the chunk was gone at the next mount.

**Cause.** That file system accepts `O_DIRECT` and uses its cache all the same. [The earlier fix](bug-scrub-verifies-the-page-cache.md) dropped the cache only where the flag was refused.

**Fix.** A read drops the cached pages first, unless `statx` says that the file has direct I/O. To heed only a "no" from `statx` would have missed kernels before 6.1, and file systems that do not say.

**Cost and limits.** One more system call for each read where the kernel does not say; not measured. A cache that ignores `fadvise` is still not bypassed.

**Test.** scripts/repro/storage/scrub-misses-rot-on-ext4-with-journalled-data.
