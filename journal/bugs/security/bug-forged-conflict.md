# Any server's key could end a write as `conflict` or `retired`

## How it showed

A program with the key of a server that has no seat answered an offer with one of those verdicts, and the writer gave up an ID that was free. After one `retired` the client
refused every further chunk of that run by itself, for as long as it lived.

## Cause

Verdicts come in datagrams, which [any server can seal](bug-forged-acknowledgement.md), and only the good ones were checked with a voter.

## Fix

After either verdict the writer asks with `Locate`, and ends the write only on a majority's word. If the ID is free it sends the chunk again. It takes a run for retired only on a voter's word.

## Cost

No format changed. A write that really is in conflict or retired ends one round of the log later. Speed was not measured.

## Test

`a_servers_key_cannot_make_a_free_id_seem_taken` and `a_servers_key_cannot_make_a_run_seem_retired` in `crates/cli/tests/hostile`, and `only_a_voter_ends_a_write_as_conflict_or_retired` in `crates/client`.
