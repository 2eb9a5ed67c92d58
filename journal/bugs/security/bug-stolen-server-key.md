# A stolen server's key can destroy chunks until it is revoked (open)

## How it showed

Found by an independent audit of the documents. Any server's key reads all data, writes as any client, and can close the log until `recover`. The key of a server that has ever had a seat can also destroy chunks, sign receipts for false bytes, and replay a retirement that was refused. [The threat model](../../../docs/operate/security.md#threat-model) has the full list.

During a `recover` it can also claim the longest catalogue. Two witnesses check the entries that they have, but its listings after their end count, and can hide a missing disk.

## Cause

The protocol survives servers that fail, not servers that lie. Servers' certificates never expire, so that no clock can stop the cluster.

## Fix

The key [can now be revoked](../../decisions/revoking-a-server.md). What it can do before that is open, since Raft survives no lying voter.

## Test

`withdrawn_servers.rs` tests the revocation. The rest of `crates/cli/tests/hostile` shows only what such a key cannot do.
