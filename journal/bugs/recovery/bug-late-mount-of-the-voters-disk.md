# A voter whose own disk was mounted late never started

## How it showed

In a review, and then in `scripts/repro/recovery/late-mount-of-the-voters-disk`. After a power cut, three of five voters started before their `voter_data` was mounted. Once it was, the cluster still had no majority.

## Cause

[Only the stores](bug-04-late-mount.md) waited for their mounts. The server took the bare folder for a lost disk, told the other voters that its seat was empty, and never looked again.

## Fix

The voter waits for `voter_data` as a store waits for its disk, while the server goes on. Until then it counts as failed, not as empty.

## Cost

If that disk is gone for good, the server has no voter until a new one is mounted, or the operator creates `voter` in the bare folder. Its seat moves to another server after `repair_after`, if there is one. `recover` waits as long as it needs that server for its five voters. Stopping a server that waits takes 13 s, as with a hung disk.
No format changed, and there is a new file `mount-points-of-voter`.

## Test

The script, which runs in CI.
