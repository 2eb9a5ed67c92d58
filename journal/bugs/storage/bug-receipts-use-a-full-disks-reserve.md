# Receipts for old copies used up the reserve of a full disk

## How it showed

After new keys, a server had one disk with room and one that was down to its reserve. It [earned receipts](../security/bug-false-record-for-a-reader.md#old-copies) for the copies on the second, until that refused notes.
Frees, checkpoints and a voter on that disk need the reserve. It is 128 MiB, and the receipts of a million copies take more.

## Cause

The walk gave up only if all disks were full.

## Fix

It gives up when a copy that lacks a receipt is on a full disk, and tries again later.

## Cost

Such a server finishes only once that disk has room. `status` names it until then.

## Test

`receipts_leave_the_reserve_of_a_full_disk_alone_although_another_has_room` in `crates/server/src/core/tests_of_renewal.rs`.
