# What one server's key can do to a `recover`

## How it showed

By reading, and then in tests. Each needs a stolen key that is in use while an operator runs `recover`.

1. The liar describes a map with the highest version. The successor took its groups, drains, racks, seats and `outlived` set. Too many groups stopped the founder's voter, drains stopped all writes,
   and a false `outlived` set undid retirements, or let a void one delete chunks.
2. The liar names servers that do not exist, in that map or in its report. The new log waited for each until it was declared lost, and kept it in its map.
3. The liar reports other bytes for an ID that no surviving voter has a record of. If it was first, the log adopted them and readers got them. Later that still held while the chunk's holders were off.

## Cause

A successor learns from single servers, because any one may be the last that knows of a server or has a chunk. It believed the first, or the one with the highest version.

## Fix

1. The new log plans its groups afresh. Each other fact is the newest that a voter or two servers give (`recover/accounts.rs`). One server's word that another was outlived still counts, since doubting it
   could delete chunks, unless that other answers from the same log and denies it.
2. A server enters the map if it answers, or if the cluster file, `--lost`, a voter or two servers name it. The log takes no report from a server that names any other, so it stays shut, and `recover` says who names whom.
3. A record that rests on one server is shown to nobody, and not copied, until every server has reported its marked copies or is declared lost (`ledger/witnesses.rs`). A second with the same bytes settles it at once. If a second has other bytes,
   one of the two lies, so a third decides. With no third the ID is `unavailable`, and both copies stay. `recover` lists it as having no copy, and `ls` with size 0.
   `recover --force --lost` with the liar stopped brings it back. Do not `discard` before that.

   A true last copy need not wait for servers that are off. The healer asks its holder for the [receipt](bug-false-record-for-a-reader.md), a voter checks that, and `Command::Proven` settles the record.
   Only lone records cost a signature, at most 800 a second, and one that a reader asks for [goes first](../placement/bug-last-copies-wait-their-turn.md).

A missing receipt only costs time, so this holds for old folders and after new keys too.

Once an admin has declared every true holder lost, and no voter's table has the ID, nothing is left of the chunk. A liar can then fill its ID, as any writer can, or [a rival](../recovery/bug-recover-adopts-a-rival.md).

## Cost

The ledger has format 6, so that a successor from before this rule replays as it ran. A chunk with one copy left is `unavailable` until the servers in touch have reported.
**If it has no receipt that the voters can check, it is neither read through the log nor healed until the others have reported or are declared lost.** That is a copy from before an upgrade, new keys or a change to `voters`,
until its holder [has earned one](bug-false-record-for-a-reader.md#old-copies).
While the successor is in a minority, readers need a second holder's word for it, [as in any minority](bug-false-record-for-a-reader.md#every-reader-demands-a-receipt). If only one server knows of another that is off,
nothing is healed until that starts, or the operator lists it or declares it lost. A drain that only one server has heard of is forgotten. After `recover`, servers join new multicast groups. Speed was not measured.

## Test

On real processes, in `crates/cli/tests/hostile`: `made_up_copies_take_no_id_in_a_successor`, `while_the_other_holders_are_off_a_successor_takes_a_last_copy_and_no_made_up_one`, `a_server_that_one_report_alone_names_stays_out_of_the_map_and_keeps_the_log_shut` and the three `a_server_that_lies_to_recover_…`.
`one_servers_key_cannot_change_the_bytes_of_a_chunk_that_no_voter_remembers` and those after it in `crates/placement`, and the tests of `accounts.rs`.
`one_servers_key_cannot_change_the_bytes_of_a_chunk_whose_holders_are_off` is among those. `a_successor_in_a_minority_does_not_hide_a_copy_from_before_receipts` is in `crates/client`.
