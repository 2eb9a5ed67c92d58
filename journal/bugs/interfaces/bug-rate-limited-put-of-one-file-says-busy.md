# `put --rate-limit` of one large file says `busy` (open)

## How it showed

Found by an independent test of the clients. `put ID FILE --rate-limit 20` of 12 MB exits 6, "the cluster has more writes than it can take; slow down", on an idle cluster.

## Cause, by reading

Only a folder's files get `time_to_send` (folders.rs); crates/cli/src/chunks.rs adds none.

## Fix

Open. No fix has been tried.

## Test

`scripts/repro/rate-limited-put-of-one-file-says-busy` is expected to fail.
