# A full btrfs disk failed at its next retirement

**Found by** an independent test of the store.

**How it showed.** Something else filled the disk. The write of the journal got ENOSPC, the disk was dropped, and it kept the retired run.

**Cause.** The journal counts on pages that it has allocated ahead. btrfs copies on write, so a page that was written once, if only with zeros, needs a new block.

**Fix.** On btrfs each new file is marked to be overwritten in place. That covers the log of a voter and recycled segments too.

**Cost and limits.** btrfs keeps no checksums of such files, and the store has its own. Files from before, files that share blocks with a snapshot, and a disk with no room for metadata can still fail so. The manual still asks for XFS or ext4.

**Test.** scripts/repro/storage/full-btrfs-disk-is-failed, which needs mkfs.btrfs and is not in CI. On a plain loop device the disk did not fail, so without the fix that case fails only by the journal's flag. The failure itself was shown on the finder's model of a hard disk.
