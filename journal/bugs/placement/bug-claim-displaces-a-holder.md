# A server's key could take a holder's place with no copy

## How it showed

By reading, and then in a test. A server claims a committed chunk with `Replaces`, and names a healthy holder as the suspect. The log gives it that holder's place, and the holder frees its copy.
The chunk then has two real copies. It goes no lower, since one server has one place.

## Cause

A writer that does not hear a holder must be able to have it replaced at once. Its suspicion reaches the log by way of an offer and a claim, and any server's key can make up both.

## Fix

The writer names its suspects to a voter, on a stream where a server cannot pose as a writer, and sends the chunk again once the log has them. A claim replaces a healthy holder only if the log
has such a word for that chunk and that holder. The log forgets it as it does pending claims, so the writer repeats it every 2 s while it sends. Entries from before logs had epochs replay as they did.

No rule can make a server keep the bytes that it claims. So a liar still leaves two real copies of the chunks that it holds, and it can still win the race for a place that really is to be filled.

## Cost

One request and one command are new, and the ledger's format 5 has a further field. Replacing a silent holder takes one more round of the log. A writer's key can now add entries to the log, within its share of
a voter's time. If the log has 65,536 suspects it forgets them all, which delays the replacements under way by up to 2 s. Speed was not measured.

## Test

`a_servers_key_cannot_have_another_servers_copy_deleted` and `a_writers_suspicion_counts_for_one_chunk_and_not_for_long` in `crates/voter`, and
`a_write_names_its_suspects_before_it_sends_again_and_for_as_long_as_it_does` in `crates/client`.

Reviewed independently: the first test was expected to fail, and now demands the same and more. The tests in `put.rs` gained only a voter that answers, and those in `hostile/` only shared helpers. On real processes,
puts and retries all ended while the leader and a holder were paused or killed together, and the folders of fcecef5, killed under such load, gave the same 3,750 records to the new release.
