# After `recover`, batches of `follow` never pass an evicted run (open)

## How it showed

Found by an independent attempt to break the fixes of the store and of following. After `recover`, `follow --count 10 --cursor LAST` gives the same ten chunks of an evicted run each time. It warns of repeats. Also on 4a446ef2.

## Cause, by reading

All chunks of such a run have the cursor 0 (`Detour::AllRuns` in crates/client/src/follower/evicted_runs.rs).

## Fix

Open. Giving each archived chunk a cursor of its own passed the script, but [skipped chunks](bug-archive-cursor-skips-chunks.md), and was undone.

## Test

`scripts/repro/batches-never-pass-an-evicted-run` and `scripts/repro/batches-never-pass-returned-chunks` are expected to fail.
