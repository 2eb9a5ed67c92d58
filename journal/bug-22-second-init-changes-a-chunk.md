# A second `init` denied a chunk and changed it

## How it showed

`init` was run on five emptied voters while the other servers were off. A chunk with three good copies was `not-found`, and took other bytes even after its holders were back. With one voter left intact, voters of both foundings formed one group.

## Cause

A new log took itself for the first. Foreign servers stopped its `not-found` but not its writes. Every founding has the same seats, and voters never compared foundings.

## Fix

A log that `init` made refuses unknown IDs while three or more servers are unheard or foreign (`placement/src/ledger/opening.rs`). `status` says `founding` and names them, and `recover --lost` strikes them off.
A voter says on each stream which log it belongs to, and is not heard by another log's voters. One that does not know yet is heard as a follower, but not as a leader with less than its peer has applied.

## Cost

A new cluster takes writes only once all but two of the servers in its file have started. Three foreign servers stop ingest. A chunk with copies on the emptied voters, and the rest on two servers or fewer, is still at risk:
the log cannot tell that from an ordinary first start with two servers late. There is one new command in the log, and one new message between voters.

## Test

`a_first_log_is_shut_while_three_servers_are_unheard_or_foreign`, `a_second_init_neither_denies_nor_changes_the_chunks_of_servers_that_are_off`, `voters_of_two_foundings_never_form_one_group`, and `scripts/repro/second-init-changes-a-chunk`.

`a_second_init_does_not_change_a_chunk_that_is_left_on_two_servers` is expected to fail, and shows what is left. While those two are off, no fix is possible unless a first start needs every server.
Once they are back and foreign, new IDs could be refused, but then one forgotten machine or one stolen key would stop all ingest.

Reviewed independently: the guest of the voter rig now leaves a voter of another founding, as a real node does, and still fails on any other map that does not apply.
