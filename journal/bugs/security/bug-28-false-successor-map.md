# Bug 28: one unsigned map from any server replaced the log

## How it showed

A server with no seat sent each other server a map that named a successor log, with itself as the voter. They bound their disks to it, claimed every
copy, and deleted each on its `Surplus`. With `recoveries = 65535` it could leave at once: no write worked again, and `recover` said "too many recoveries".

## Cause

A map was judged by its numbers alone, whoever had sent it, on all three paths: pushed, sought, and from the voter in use.

## Fix

`recover` signs a *warrant* with the admin's key: the cluster, the successor's identity and its first voter. It is part of the map, so the ledger keeps it and every
copy of the map carries it. `Attachment::apply`, which all paths go through, changes a node's log only for such a signature. The signature does not cover the rest of the map,
so the sender must also be a voter of that log ([bug 29](bug-29-seatless-server-unseats-voters.md)), or the admin.

`recover` itself hears each server only under its own key, and believes one server's word for a later log, or for its own seat, only with a warrant or a second server that agrees.

## Cost

Streams are `chunkcast/4`, so the upgrade needs a full stop. The ledger has format 5 and the saved map format 3; the old ones are read. A server that missed a `recover` from before this
change does not follow that unsigned successor, and needs `recover --force`. The same holds after new keys are made. A change of log costs a node one check of a signature for each warrant. Speed was not measured.

## Test

`hostile::false_successor` in `crates/cli`, `only_an_admins_signature_replaces_the_log` in `crates/server`, and `not_even_a_voter_can_replace_the_log` in `crates/links`.

Reviewed independently: `false_successor`, `tests_of_authority` and the client's successor test keep their assertions, and only gain the warrant that their staging now needs.
On real processes, writes went on after a `recover` with all five voters' machines gone, and after new keys. [Other lies to `recover`](bug-lies-to-a-successor.md) were found.
