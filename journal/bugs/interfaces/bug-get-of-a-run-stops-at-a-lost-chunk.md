# `get -r` never gets past a chunk with no good copy

## How it showed

Found by an independent test of the command line. `get -r` never gets past a chunk that has no good copy, so it leaves out sound files, however often it is repeated.

The three holders of some chunks of the run are down, beside a majority.

## Cause

`get` in crates/cli/src/folders.rs leaves out only an `Entry::Unreadable`, which is a chunk of exactly 261 bytes. `unavailable` for any other chunk, or for a part, is taken for overload by `for_each`: it is tried first, with ever fewer jobs, and then ends the command. The next run stops at the same file.

## Fix

A file is left out if its holders are all down, or if it is `unavailable` although it had the link to itself and the cluster answers. The others are copied, and the command then fails.

## Test

`scripts/repro/interfaces/get-of-a-run-stops-at-a-lost-chunk`.
