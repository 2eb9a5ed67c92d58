# Disks with no inodes were called healthy

**Found by** an independent test of the store.

**How it showed.** Every write was refused, while `status` said `healthy` and counted gigabytes as free.

**Cause.** Only free blocks were counted.

**Fix.** A file system with no inode left has no free space.

**Cost and limits.** An account's quota still does not show in the free space.

**Test.** `scripts/repro/storage/no-inodes-but-healthy`.
