# Frames that are told `denied` can be stored (open)

## How it showed

Found by an independent test of the fixes for files and series. Frames that are told `denied`, because their key is revoked while they are written, are stored.

## Cause, by reading

crates/client/src/core/mod.rs ends a put as `Denied` although its bytes have been sent, and may still commit.

## Fix

Open. No fix has been tried.

## Test

`scripts/repro/denied-frames-are-stored` is expected to fail.
