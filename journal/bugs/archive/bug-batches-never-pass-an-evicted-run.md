# After `recover`, batches of `follow` never pass an evicted run (partly open)

## How it showed

Found by an independent attempt to break the fixes of the store and of following. After `recover`, `follow --count 10 --cursor LAST` gives the same ten chunks of an evicted run each time. It warns of repeats. Also on 4a446ef2.

## Cause, by reading

All chunks of such a run had the cursor 0 (`Detour::AllRuns` in crates/client/src/follower/evicted_runs.rs).

## Fix

Each such chunk's cursor is a hash of all the IDs that were given up to it (crates/client/src/follower/trail.rs). A follower that resumes passes over IDs only if they have that hash. Otherwise it gives them all again.
An earlier attempt hashed only the chunk's own ID. That [skipped chunks](bug-archive-cursor-skips-chunks.md), and was undone.

Still open: chunks that come after a commit share that commit's cursor. They are those that a later eviction brings back, or that a kept table lacks. A cursor's 63 bits cannot hold both a commit's number and a hash.

## Cost

A follower that resumes among these chunks first goes through the records under its prefix, and the archives' listings up to its place.

## Test

`a_cursor_counts_only_after_the_very_same_chunks` and `scripts/repro/archive/batches-never-pass-an-evicted-run`. `scripts/repro/archive/batches-never-pass-returned-chunks` is expected to fail.
