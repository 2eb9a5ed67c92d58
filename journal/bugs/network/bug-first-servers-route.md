# Without a route to the first server, clients failed

**How it showed.** On a routed network, the route to server:0 can go with that server or its rack. With seven of eight servers in reach, `put`, `get` and `ingest` exited 4 at once.
A running writer that had a default route by a second card moved to that card, and wrote nothing. `init` asked nobody whether the cluster was new.

**Cause.** A client took its own address from its route to the first server alone, and did not start without one.

**Fix.** It takes the address that the routes to most servers give, and a tie leaves it where it is (`crates/net/src/route.rs`). With no route at all it warns and starts, so that a receiver spools, and takes an address when a route comes.

Looking up every route each second would cost thousands of system calls on the driver's thread with 600 servers. So a running client looks up one, drawn at random, and the rest only if that one disagrees.
A fixed sample would have been as cheap, but racks are dealt out in turn, so it could all lie in one rack.

**Limit.** Routes show where packets would go, not whether they arrive. If the routes to most servers fall back to a card that leads nowhere, the client moves there until they return.

**Test.** `no_one_servers_route_decides_a_clients_address` and `a_client_that_starts_with_no_route_goes_on_when_it_has_one` in `crates/net/tests/driver/multicast.rs`. They need root, and were seen to fail before the fix.
