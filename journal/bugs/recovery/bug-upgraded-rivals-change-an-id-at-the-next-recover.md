# Rivals that returned under an earlier release could change an ID

Found by an independent attempt to break the fixes for recovery.

**How it showed.** IDs were written again while their holders were declared lost, and those returned before the upgrade. After it, a `recover` with no table gave the IDs their first bytes.

**Cause.** A copy is [superseded](bug-frame-changes-its-bytes-at-the-next-recover.md) when it is reported. These were reported to a log that did not do so, and that no longer names their servers as outlived.

**Fix.** In a successor that an earlier release founded, each server walks its index when it starts, and reports again each copy that still has an earlier log's mark (`crates/server/src/core/renewal.rs`). The log then supersedes the rivals.

**Cost.** In such a cluster every start reads the index once, until the next `recover`.

**What that left.** If every table is lost before those servers have made that walk, nothing on their disks says that the log had refused these copies. An interrupted report leaves the same marks on last copies.

**Test.** `a_copy_with_a_doubted_mark_is_reported_again`, and `scripts/repro/recovery/upgraded-rivals-change-an-id-at-the-next-recover`, which needs an earlier release in `CHUNKCAST_OLD_BINARY`.

**How it ended.** The first catalogue records the log in which the cluster was upgraded, and marks from before that prove nothing, in any later log. So the walk is gone. `an_upgrade_voids_earlier_marks_unless_the_old_successor_is_still_shut` tests it.
