# A returned pack is lost at the next `recover` (open)

## How it showed

Found by an independent attempt to break the fixes of the store and of following. A sealed run's pack is put back and read. After a later `recover` its frame was `not-found` in 4 of 6 runs. Another `--adopt` mends that. But `discard`, which `status` names, deletes the true copies: the frame was lost for good in both runs that went on to it. The code is newer than 4a446ef2.

## Cause, by reading

After `recover --adopt` has given a pack up and its holders return, one ID has two sets of marked copies: the empty chunk and the pack. Nothing frees or outranks the loser (`return_link` in crates/placement/src/state_machine/gaps.rs, and crates/cli/src/recover/returned_packs.rs), so a successor log takes either.

## Fix

Open. No fix has been tried.

## Test

`scripts/repro/returned-pack-is-lost-at-the-next-recover` is expected to fail.
