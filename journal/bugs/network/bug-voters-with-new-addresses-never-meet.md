# Voters with new addresses never met

**Found by** an independent test of the operator's tools.

**How it showed.** After a full stop and a move to another subnet, writes got `no-majority` for ever, though every file was right.

**Cause.** Voters were dialed by the log's map, which only a leader can change.

**Fix.** Voters, servers and clients try the cluster file's address in turn with the map's.

**Cost and limits.** With no majority, a reader still looks for holders at the map's addresses.

**Test.** `a_peer_that_is_not_where_the_map_says_is_dialed_where_the_cluster_file_does` in crates/voter/src/peers.rs.
