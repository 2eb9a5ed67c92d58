# A running client never writes to a cluster that was restored

## How it showed

Found by an independent test of the operator's tools. A client that runs while the whole cluster is put back from a backup is told `busy` for ever, by an idle and healthy cluster.

After a backup, four servers are replaced by new ones. That is undone: the new ones stop, and all old folders are put back.

## Cause

Maps of one founding are ordered by their version alone. The client's is higher than the restored log's, so no voter sends it one (`update_since`, crates/placement/src/map_history.rs), and it offers chunks to servers that the cluster does not have.

## Fix

Voters that may be on old disks skip a random number of terms. A client that finds the term far from the last one asks for the whole map, and takes it whatever its version (`crates/links/src/attachment/restores.rs`).
If it finds no leader, and a server's older map has none of its voters, it tries that map's voters too.

## Cost

Each client fetches the whole map once after a power cut of most voters. No message changed.

## Test

`a_client_takes_an_older_map_only_from_a_log_that_has_skipped_terms`, and `scripts/repro/recovery/running-client-never-writes-to-a-restored-cluster`, with and without `--all`.
