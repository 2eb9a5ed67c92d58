# A move made its mark beneath a mount that had just gone

Found by an independent test of archives.

**How it showed.** The run was moved beneath the mount point, and the mark then let every later `archive` pass.

**Cause.** The mark was made just before the first write, long after the mount was checked.

**Fix.** Only `prove` makes it, and the store [stays on its mount](bug-inner-mount-that-drops-disarms-the-guard.md).

**Test.** `scripts/repro/archive/move-marks-a-folder-beneath-a-mount-that-has-gone`
