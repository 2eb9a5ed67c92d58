# Bug 29: a server that never had a seat could pose as a voter

## How it showed

Eight bytes, `Removed` from a seat that was never issued, made each voter set its folder aside. The same key could have led the log, or sent nodes to itself with a map.

## Cause

A voter with an old disk must listen to seats that it does not know, and a node with an old map must believe a newer one. Nothing told a new voter from any other server.

## Fix

The leader signs a *warrant* for a server, and puts it in the log ahead of that server's seat. A node takes for voters those of its own map and cluster file, and those to whom a chain of warrants leads from
them or from an admin (`wire::Trust`). Voters hear no other server in council, and nodes follow no other server's map. Such a map is still used as a hint where to find voters and holders.
Seats go by the racks in the cluster file, so that no server earns one by lying about its rack.

A fixed list of servers that may vote was the alternative. It would have left a cluster of six with either no spare or no protection, and could have left `recover` with no server to found on.
The price of the chain is that a former voter keeps its power until the next `recover`.

## Cost

The formats are those of [bug 28](bug-28-false-successor-map.md). The map grows by about 500 bytes for each server that has ever been given a seat. A node whose voters have all been replaced needs one more handshake,
since it takes the map from a voter and not from the server that it asked. After an upgrade or new keys, `voters` in `cluster.toml` must name a server that still votes or still runs. Speed was not measured.

## Test

`hostile::seatless_voter` in `crates/cli`, `tests::authority` in `crates/voter`, `attachment::tests::authority` in `crates/links`, and `an_ordinary_servers_map_neither_redirects_a_server_nor_uses_up_the_versions` in `crates/server`.

Reviewed independently: `seatless_voter` is stricter than before, since it also proves that its message is understood. On real processes, all five founders were replaced, and then a new client, a new
server, a restart and new keys worked. After an upgrade of such a cluster, a client whose file names only the founders gets `no-majority` until `voters` is set.
