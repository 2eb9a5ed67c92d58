# An archive went beneath a missing mount that had never served

Found by an independent test of suspected faults.

**How it shows.** A file system that `/etc/fstab` does not list, and that has never taken an archive, is not mounted. `archive` to its mount point and `evict` succeed. Once it is mounted, the run is `unavailable`.
The only copy is hidden, not lost: unmount it, and move the archive with `archive`. An archive on a volatile file system is lost at the next reboot.

**Cause.** Until something is mounted on it, such a mount point is an ordinary folder.

**Why it was thought to have no fix.** Take two histories that are the same up to the eviction, with `archive RUN FOLDER` on a plain folder. In one, a file system is mounted there afterwards. The log, the tables of mounts and the folder are alike in both, so `archive` must refuse both or neither.
Refusing both means that every first archive needs a step that marks its folder, which breaks the documented use. It would not close the hole either, since that step can be taken beneath the missing mount too.
A tmpfs can be recognised, but it is what a trial or a test archives to, and other volatile disks, such as a container's or a cloud machine's, look like any other.

**What is closed.** [Every mount that has served](bug-archive-goes-beneath-a-mount-whose-runs-are-retired.md) or is listed, and [a new folder in an empty mount point](bug-archive-beneath-a-missing-mount.md).

**Fix.** That argument holds only for folders in general. A bare mount point lies on the root file system, where hardly any archive belongs. So `evict` leaves an only copy there, or in memory, only with `--system-disk`. As for stores, a cluster on loopback is exempt. Unlike for stores, a temporary folder is not.
A bare mount point on a third file system still looks like any folder. The scrub reports it once the mount hides the archive.

**Test.** `scripts/repro/archive/archive-goes-beneath-a-mount-that-never-served`
