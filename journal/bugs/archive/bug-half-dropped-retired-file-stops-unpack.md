# A retired file without its parts stops `archived unpack` (open)

## How it showed

Found by an independent test of the fixes for archives. A retired inner run's folder is deleted from the archive, and `archive` runs again. It keeps a large file's list of parts, without the parts.

## Cause, by reading

`take_retired` (crates/tier/src/only_copies.rs) drops the parts, but keeps the file's list of them. That came with the fix that keeps retired runs in a second archive.

## Fix

Open. No fix has been tried.

## Test

`scripts/repro/half-dropped-retired-file-stops-unpack` is expected to fail.
