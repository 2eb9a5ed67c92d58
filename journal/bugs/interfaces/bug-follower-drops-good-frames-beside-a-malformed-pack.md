# A follower drops good frames beside a malformed pack

## How it showed

Found by an independent test of earlier tests' leads. A series' follower gives up a block's acknowledged frames because a later pack of that block is malformed. It raises `Malformed` once, for the other pack, and then ends without them. `get` and a group's worker give them.

A stray chunk under the name of a block's next pack.

## Cause

`read_whole` fails for the whole block, and `next_batch` (crates/series/src/follower.rs) never tries it again.

## Fix

Followers find frames as workers do, through `find_readable`. A block's good frames come first, and then the error.

## Test

`scripts/repro/interfaces/follower-drops-good-frames-beside-a-malformed-pack`.
