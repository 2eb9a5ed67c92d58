# A returned pack reads as empty in a minority (open)

## How it showed

Found by an independent attempt to break the fixes of the store and of following. A pack is put back and read. Its holders and a majority are then killed. `get` of the pack exits 0 with no bytes, in 2 of 2 runs. `series get` rightly says `unavailable`. A `discard` straight after the adoption avoided it. The code is newer than 4a446ef2.

## Cause, by reading

After `recover --adopt` has given a pack up and its holders return, one ID has two sets of marked copies: the empty chunk and the pack. Nothing frees or outranks the loser (`return_link` in crates/placement/src/state_machine/gaps.rs, and crates/cli/src/recover/returned_packs.rs), so a reader in a minority gets the empty chunk.

## Fix

Open. No fix has been tried.

## Test

`scripts/repro/returned-pack-reads-empty-in-a-minority` is expected to fail.
