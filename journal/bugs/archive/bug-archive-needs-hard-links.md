# `archive` needed hard links

Found by an independent test of what the code assumes of devices and services.

**How it showed.** On exFAT by FUSE it sealed the run, and then always failed.

**Cause.** It named each file by `RENAME_NOREPLACE` or a link.

**Fix.** A folder is probed as a bucket is. If it has neither, all chunks go into packs, which are renamed plainly.

**Test.** None in CI, since it needs FUSE.
