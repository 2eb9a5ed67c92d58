# One active version, kept in the catalogue

## The problem

An upgrade needs every node to stop at one moment. Nothing tells a voter that its peers apply commands which it does not know, and nothing records which release each server runs.
The cure is one version for the whole cluster, which an admin raises when every server can follow, as CockroachDB and Kafka do.

## Where the version lives

| Option | Verdict |
|---|---|
| A field of the map | Servers save the map, so they would have it. But a map is not known to be on most servers, so `recover` could found a successor in a version that a returning server has left behind. It also changes three stored formats |
| Each server's store label | The same doubt, and one more thing to agree |
| **An entry of the catalogue** | Chosen. It is on most servers before it is acknowledged or said, and `recover` inherits it with the orders. No format but the state machine's changes |

A registration carries the server's build: its release, and the range of versions that it supports. The rule records the build only when it opens a session, since a late duplicate may come from the build before.
Going back is a restart, which registers again, so the range of a server is always that of its running process. If a server goes back just as a version is activated, the rule refuses its registration, and its voter stops at the activation.

An activation is not signed. A stolen server's key could propose one, but only of a version that every server supports. `recover` leaves out an activation that only one of several servers has, if its own build lacks that version.

## What is not built yet

- No format depends on the version, since there is only the first. The wire must settle before that is frozen.
- Servers and clients are not told the active version. `CatalogueNews` and the leader's status are the places for it, and a server must save it before it writes in it.
- A voter still skips the rest of an entry that it cannot decode. That is safe only while no later version's command can enter the log before its activation, so the leader must check forwarded batches.
- Peers with different wires still refuse each other without naming their releases.

## Tests

`crates/voter/src/tests/versions.rs`, `a_successor_keeps_the_active_version`, and `upgrade_status_names_each_servers_release_and_finish_has_nothing_to_do` on real processes.
