# After `recover`, batches of `follow` never pass an evicted run (partly open)

## How it showed

Found by an independent attempt to break the fixes of the store and of following. After `recover`, `follow --count 10 --cursor LAST` gives the same ten chunks of an evicted run each time. It warns of repeats. Also on 4a446ef2.

## Cause

All chunks of such a run have the cursor 0 (`Detour::AllRuns` in crates/client/src/follower/evicted_runs.rs).

## Fix

For a follower that began at the start, or has lost its place, each such chunk has a cursor made from its ID. From that, the follower searches the archives again and passes over what it has had.

Still open: chunks that an eviction brings back in the middle of the feed share one cursor, as do those that a kept table lacks. A cursor has no room for both a place in the feed and one in the archive.

## Test

`scripts/repro/batches-never-pass-an-evicted-run`. `scripts/repro/batches-never-pass-returned-chunks` is expected to fail.
