# Adding disks to servers that have `disk_gb` stops all writes (open)

## How it showed

Found by an independent test of the operator's tools. Adding a disk to servers that have `disk_gb` stops every write of a healthy cluster, although it has more room than before.

Servers with `disk_gb = 0.3` have room left. One at a time, each gets two more disks, and `disk_gb = 0.45`.

## Cause, by reading

`disk_gb` is divided equally (crates/server/src/process/file.rs, `store_config`), so the first disk is over its share at once. The voter's quota is what that one disk's share leaves (crates/store/src/segments/budget.rs, `voter_quota_bytes`), which is 0, and the log stops (crates/voter/src/headroom.rs). Nothing moves copies between a server's disks, and no server counts as full.

## Fix

Open. No fix has been tried.

## Test

`scripts/repro/added-disk-stops-all-writes` is expected to fail. CI leaves it out, since it takes over a minute.
