# A running client never writes to a cluster that was restored (open)

## How it showed

Found by an independent test of the operator's tools. A client that runs while the whole cluster is put back from a backup is told `busy` for ever, by an idle and healthy cluster.

After a backup, four servers are replaced by new ones. That is undone: the new ones stop, and all old folders are put back.

## Cause, by reading

Maps of one founding are ordered by their version alone. The client's is higher than the restored log's, so no voter sends it one (`update_since`, crates/placement/src/map_history.rs), and it offers chunks to servers that the cluster does not have.

## Fix

Open. No fix has been tried.

## Test

`scripts/repro/running-client-never-writes-to-a-restored-cluster` is expected to fail. CI leaves it out, since it takes over a minute.
