# What one server's key can do to a `recover` (in part open)

## How it showed

By reading, and then in tests. Each needs a stolen key that is in use while an operator runs `recover`.

1. The liar describes a map with the highest version, which has a group under each of the 65,536 names. The founder's voter then looks for a free name for ever.
2. The liar names servers that do not exist. The new log waits for each until it is declared lost, and keeps it in its map. Nothing but the range of the numbers bounds them.
3. The liar reports other bytes for an ID that no surviving voter has a record of. If it is first, the log adopts them and readers get them. The true copies stay on their disks, as unexplained.

## Cause

A successor learns from single servers, because any one may be the last that knows of a server or has a chunk.

## Fix

The first is fixed: the new log plans its groups afresh.

The others are open, and nothing was built for them. Asking for a second witness would lose the very chunks and servers that `recover` is for. Two honest reports could overrule the liar's, but only after readers
have had its bytes. Telling the last witness from a liar needs maps and placements that the old log has signed.

## Cost

No format changed. After `recover`, servers leave their multicast groups and join the new ones. Speed was not measured.

## Test

`a_server_that_lies_to_recover_does_not_use_up_the_names_of_groups` in `crates/cli/tests/hostile`. Expected to fail: `a_server_that_lies_to_recover_adds_no_servers` beside it, and
`one_servers_key_cannot_change_the_bytes_of_a_chunk_that_no_voter_remembers` in `crates/placement`.
