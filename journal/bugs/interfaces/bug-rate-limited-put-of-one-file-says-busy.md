# `put --rate-limit` of one large file says `busy`

## How it showed

Found by an independent test of the clients. `put ID FILE --rate-limit 20` of 12 MB exits 6, "the cluster has more writes than it can take; slow down", on an idle cluster.

## Cause

Only a folder's files get `time_to_send` (folders.rs); crates/cli/src/chunks.rs adds none.

## Fix

A single file or a pipe gets the same extra time as a folder's files.

## Test

`scripts/repro/interfaces/rate-limited-put-of-one-file-says-busy`.
