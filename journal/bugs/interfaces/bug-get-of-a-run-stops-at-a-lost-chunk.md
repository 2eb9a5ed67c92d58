# `get -r` never gets past a chunk with no good copy (open)

## How it showed

Found by an independent test of the command line. `get -r` never gets past a chunk that has no good copy, so it leaves out sound files, however often it is repeated.

The three holders of some chunks of the run are down, beside a majority.

## Cause, by reading

`get` in crates/cli/src/folders.rs leaves out only an `Entry::Unreadable`, which is a chunk of exactly 261 bytes. `unavailable` for any other chunk, or for a part, is taken for overload by `for_each`: it is tried first, with ever fewer jobs, and then ends the command. The next run stops at the same file.

## Fix

Open. No fix has been tried.

## Test

`scripts/repro/get-of-a-run-stops-at-a-lost-chunk` is expected to fail.
