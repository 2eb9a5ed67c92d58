# A frame changes its bytes at the next `recover` (open)

## How it showed

Found by an independent attempt to break the fixes of the store and of following. A lost frame is put again with other bytes, acknowledged and read. Its pack's holders return, and `recover --adopt` says that it keeps the new bytes. After a later `recover` with every server present, the frame reads as the first bytes, with no warning. It showed in 3 of 3 runs, within three recoveries, and also on 4a446ef2. A `discard` straight after the adoption avoided it.

## Cause, by reading

After `recover --adopt` has given a pack up and its holders return, one ID has two sets of marked copies: the empty chunk and the pack. Nothing frees or outranks the loser (`return_link` in crates/placement/src/state_machine/gaps.rs, and crates/cli/src/recover/returned_packs.rs), so a successor log takes either.

## Fix

Open. No fix has been tried.

## Test

`scripts/repro/frame-changes-its-bytes-at-the-next-recover` is expected to fail.
