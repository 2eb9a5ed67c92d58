# An archive goes beneath a missing mount that has never served (open)

Found by an independent test of suspected faults.

**How it shows.** A file system that `/etc/fstab` does not list, and that has never taken an archive, is not mounted. `archive` to its mount point and `evict` succeed. Once it is mounted, the run is `unavailable`.
The only copy is hidden, not lost: unmount it, and move the archive with `archive`. An archive on a volatile file system is lost at the next reboot.

**Cause.** Until something is mounted on it, such a mount point is an ordinary folder.

**Why no fix is possible.** Take two histories that are the same up to the eviction, with `archive RUN FOLDER` on a plain folder. In one, a file system is mounted there afterwards. The log, the tables of mounts and the folder are alike in both, so `archive` must refuse both or neither.
Refusing both means that every first archive needs a step that marks its folder, which breaks the documented use. It would not close the hole either, since that step can be taken beneath the missing mount too.
A tmpfs can be recognised, but it is what a trial or a test archives to, and other volatile disks, such as a container's or a cloud machine's, look like any other.

**What is closed.** [Every mount that has served](bug-archive-goes-beneath-a-mount-whose-runs-are-retired.md) or is listed, and [a new folder in an empty mount point](bug-archive-beneath-a-missing-mount.md).

**Test.** `scripts/repro/archive-goes-beneath-a-mount-that-never-served` is expected to fail.
