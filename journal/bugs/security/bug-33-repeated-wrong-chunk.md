# Bug 33: a second's burst from a writer wedged a server for minutes

## How it showed

A writer sent 8,000 offers, each naming one empty chunk with a wrong digest 32 times, and left. The server used a whole core and refused all writes as `busy` for minutes.

## Cause

Writes of a chunk that has a job open wait in a queue of that chunk. Only memory and open transfers bounded it, and empty chunks of released transfers take neither. Each failed check queued all the others again.

## Fix

At most 16 writes wait for a job on one chunk, and 1,024 for its verdict. Others are refused as `busy`.

## Cost

No format changed. If more than 17 writers send the same chunk to one server within one fsync, some retry. Speed was not measured.

## Test

`hostile::repeated_wrong_chunk` in `crates/cli`.
