# A client whose machine got another address never wrote again

## How it showed

`scripts/repro/network/writer-gets-new-address`: 370 of 400 chunks failed or were late, which was all after the change. A new client on that machine worked.

## Cause

The client chose its address and bound its datagram socket once.

## Fix

At most once a second, before it sends, a client asks the kernel for the source of [its routes to the servers](bug-first-servers-route.md) or relays. If that has changed, it binds a new socket there. Its keys, counts and
windows against replay stay. Transfers under way start again, as the servers know a transfer by its writer's address. With no route, the client stays where it is.

A server does not move, since its address is in the map. It [ends](bug-server-gets-new-address.md) if that address stays away.

## Cost

Five system calls a second in a client that is awake. Not measured.

## Test

`a_client_follows_its_machine_to_another_address` in `crates/net/tests/driver/multicast.rs`. It needs root, and is skipped without.
