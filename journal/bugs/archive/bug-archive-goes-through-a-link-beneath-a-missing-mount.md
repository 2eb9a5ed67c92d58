# An archive went through a link beneath a missing mount

Found by an independent test of the fixes for archives.

**How it showed.** The log had an archive at a mount point that `/etc/fstab` does not list, and that was unmounted. `archive` to a symbolic link to it succeeded, and so did `evict`. The mount then hid the only copy.

**Cause.** `DEST` and the recorded places were compared as they were spelt.

**Fix.** They are also compared with their links followed. Each place is resolved on its own threads, so one that hangs fails no archive elsewhere.

**Cost and limits.** The first archive in a folder looks up every recorded folder, and waits one more timeout if any hangs. The recorded places after that one are taken as they are spelt, and so is a recorded link whose target is missing.

**Test.** `a_link_leads_no_archive_beneath_a_missing_mount`, `scripts/repro/archive/archive-goes-through-a-link-beneath-a-missing-mount`
