# `series put` of a large file over a slow link says `busy` (open)

## How it showed

Found by an independent test of the clients. `series put` of a file that takes the link more than 10 s exits 6, "the cluster has more writes than it can take".

200 MB over 100 Mb/s, into an idle cluster.

## Cause, by reading

It reads up to `memory_bytes` (256 MiB to 2 GiB) ahead, and each pack's time starts when it is read (crates/cli/src/series.rs, crates/series/src/core/writer.rs).

## Fix

Open. No fix has been tried.

## Test

`scripts/repro/series-put-of-a-large-file-says-busy` is expected to fail. CI leaves it out, since it takes about a minute.
