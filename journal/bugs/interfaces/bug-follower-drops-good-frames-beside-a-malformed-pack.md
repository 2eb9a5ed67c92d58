# A follower drops good frames beside a malformed pack (open)

## How it showed

Found by an independent test of earlier tests' leads. A series' follower gives up a block's acknowledged frames because a later pack of that block is malformed. It raises `Malformed` once, for the other pack, and then ends without them. `get` and a group's worker give them.

A stray chunk under the name of a block's next pack.

## Cause, by reading

`read_whole` fails for the whole block, and `next_batch` (crates/series/src/follower.rs) never tries it again.

## Fix

Open. No fix has been tried.

## Test

`scripts/repro/follower-drops-good-frames-beside-a-malformed-pack` is expected to fail.
