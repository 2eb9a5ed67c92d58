# After `recover`, an eviction leaves unexplained copies on a server that was killed (open)

## How it showed

Found by an independent test of the fixes for archives. Any time after a `recover`, a server is killed during writes, and the run is evicted before it returns.

## Cause, by reading

`is_found` (crates/server/src/core/copies.rs) spares every unmarked copy. That came with [the fix for a late server's last copies](bug-eviction-deletes-a-late-servers-last-copies.md).

## Fix

Open. No fix has been tried.

## Test

`scripts/repro/eviction-after-recover-leaves-unexplained-copies` is expected to fail.
