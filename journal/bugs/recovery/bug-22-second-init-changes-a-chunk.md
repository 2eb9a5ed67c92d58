# A second `init` denied a chunk and changed it

## How it showed

`init` was run on five emptied voters while the other servers were off. A chunk with three good copies was `not-found`, and took other bytes even after its holders were back. With one voter left intact, voters of both foundings formed one group.

## Cause

A new log took itself for the first. Foreign servers stopped its `not-found` but not its writes. Every founding has the same seats, and voters never compared foundings.

## Fix

A log that `init` made refuses unknown IDs until every server of the cluster file has registered (`placement/src/state_machine/opening.rs`), and later while three or more are foreign. `status` says `founding` and names them, and `recover --lost` strikes them off.
A voter says on each stream which log it belongs to, and is not heard by another log's voters. One that does not know yet is heard as a follower, but not as a leader with less than its peer has applied.

At first the log did without two servers, and we called the rest unfixable: with two off, a second `init` looks like a first start that two are late for. But no promise says that a first start must do without any.
A chunk with one copy on the emptied voters and two on those servers took other bytes. Waiting for all costs one wait, before there is any ingest to stop.

A log keeps the rule under which it was founded, so that its entries replay as they ran. One from an earlier release may thus be open when a server that it never heard comes back foreign.
The voters then name that server to writers, and each write asks it about its ID first (`client/src/core/foreign.rs`).

## Cost

A new cluster takes writes only once every server in its file has started, or is named in `--lost`. Three foreign servers stop ingest. There are new commands in the log, and one new message between voters.

The log cannot wait for a server that its cluster file [does not list](bug-26-servers-that-nobody-knows.md), nor tell an emptied server from a new one.
If every listed server is emptied, the second `init` is a first one to all who take part.

## Test

`a_first_log_is_shut_until_every_listed_server_has_registered_or_is_lost`, `a_second_init_does_not_change_a_chunk_that_is_left_on_two_servers`, `a_second_init_neither_denies_nor_changes_the_chunks_of_servers_that_are_off`,
`voters_of_two_foundings_never_form_one_group`, and `scripts/repro/recovery/second-init-changes-a-chunk`. For older logs, `an_old_first_log_is_shut_while_three_servers_are_unheard_or_foreign` and
`a_second_init_of_f7c1d65_refuses_only_the_ids_that_a_foreign_server_may_hold`.

Reviewed independently: the guest of the voter rig now leaves a voter of another founding, as a real node does, and still fails on any other map that does not apply.
