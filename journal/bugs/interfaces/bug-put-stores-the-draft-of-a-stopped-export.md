# `put` stores the draft of a stopped export

## How it showed

Found by an independent test of the fixes to series. An HDF5 export that got SIGTERM left a hidden half file, which `put` of the folder stored.

## Cause

`put` [knew the names of Rust's drafts](bug-ctrl-c-leaves-half-files-in-the-folder.md), but not the longer ones of Python's.

## Fix

It refuses a folder that has either (crates/sys/src/draft.rs).

## Test

`scripts/repro/interfaces/put-stores-the-draft-of-a-stopped-export`.
