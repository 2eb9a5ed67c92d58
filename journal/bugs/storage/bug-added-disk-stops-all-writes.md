# Adding disks to servers that have `disk_gb` stops all writes

## How it showed

Found by an independent test of the operator's tools. Adding a disk to servers that have `disk_gb` stops every write of a healthy cluster, although it has more room than before.

Servers with `disk_gb = 0.3` have room left. One at a time, each gets two more disks, and `disk_gb = 0.45`.

## Cause

`disk_gb` is divided equally (crates/server/src/process/file.rs, `store_config`), so the first disk is over its share at once. The voter's quota is what that one disk's share leaves (crates/store/src/segments/budget.rs, `voter_quota_bytes`), which is 0, and the log stops (crates/voter/src/headroom.rs). Nothing moves copies between a server's disks, and no server counts as full.

## Fix

A server's stores know each other's use (`crates/store/src/neighbours.rs`). What one holds above its share is taken from the others' shares, and the voter's quota is what all of them leave of `disk_gb`.

## Cost

None known.

## Test

`what_a_store_holds_above_its_share_is_taken_from_the_others_and_not_from_the_voter`, and `scripts/repro/storage/added-disk-stops-all-writes`, which runs in CI.

The script's servers first had `disk_gb = 0.3`, and its chunks once filled three of them before the case began. They now start with 0.4. The chunks and the final disks are the same.
