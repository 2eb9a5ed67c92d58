# A second `init` denied a chunk and changed it

## How it showed

`init` was run on five emptied voters while the other servers were off. A chunk with three good copies was `not-found`, and took other bytes even after its holders were back. With one voter left intact, voters of both foundings formed one group.

## Cause

A new log took itself for the first. Foreign servers stopped its `not-found` but not its writes. Every founding has the same seats, and voters never compared foundings.

## Fix

A log that `init` made refuses unknown IDs while three or more servers are unheard or foreign (`placement/src/ledger/opening.rs`). `status` says `founding` and names them, and `recover --lost` strikes them off.
A voter says on each stream which log it belongs to, and is not heard by another log's voters. One that does not know yet is heard as a follower, but not as a leader with less than its peer has applied.

One or two of the awaited servers may come back with disks of another founding. The voters then name them to writers, and each write asks them about its ID before it is sent (`client/src/core/foreign.rs`). It is refused if one holds other bytes, and
waits while one is silent. Other IDs are taken. A server that has ever registered with this log is not asked, so the stolen key of a server in service stops no write. That of one which never started can, until `recover --lost` names it:
nothing tells a thief from a server that does hold those IDs.

## Cost

While such a server is foreign, each write takes one more round trip, and none is taken if it is off again. Not measured. Streams have a new version.

A new cluster takes writes only once all but two of the servers in its file have started. Three foreign servers stop ingest. A chunk with copies on the emptied voters, and the rest on two servers or fewer, is still at risk:
the log cannot tell that from an ordinary first start with two servers late. There is one new command in the log, and one new message between voters.

## Test

`a_first_log_is_shut_while_three_servers_are_unheard_or_foreign`, `a_second_init_neither_denies_nor_changes_the_chunks_of_servers_that_are_off`, `voters_of_two_foundings_never_form_one_group`, and `scripts/repro/second-init-changes-a-chunk`.

`after_a_second_init_only_the_ids_that_a_foreign_server_holds_are_refused` and `only_a_foreign_server_that_never_registered_has_a_say_in_which_ids_are_free` are for one or two that are back.

`a_second_init_does_not_change_a_chunk_that_is_left_on_two_servers` is expected to fail, and shows what is left. While those two are off, the five have the same disks and hear the same as at a first start with two servers late. So no fix is possible
unless a first start needs every server. Nor is a server asked that the cluster file does not list, or that first registered with an empty folder and got its old disk back later.

Reviewed independently: the guest of the voter rig now leaves a voter of another founding, as a real node does, and still fails on any other map that does not apply.
