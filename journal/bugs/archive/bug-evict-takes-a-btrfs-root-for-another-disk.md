# `evict` took a subvolume of a btrfs root for another disk

Found by an independent test of public bug reports.

**How it showed.** It left the only copy beneath a bare mount point, with no `--system-disk`.

**Cause.** Each subvolume has its own `st_dev`.

**Fix.** It compares the devices in the kernel's table of mounts. Nor does a subvolume pass for a mount any more.

**Test.** `scripts/repro/archive/evict-takes-a-btrfs-root-for-another-disk`
