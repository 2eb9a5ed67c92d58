# A receiver reads on past its `--series` (open)

## How it showed

Found by an independent test of the fixes for the receiver. With `--series 1` it took twenty series that came 0.2 s apart. Nothing was lost.

## Cause

crates/cli/src/ingest.rs waits up to 240 s for a pause at that ending too. That came with [the fix for a stop](bug-stopped-receiver-loses-images.md).

## Fix

Open. No fix has been tried.

## Test

`scripts/repro/receiver-reads-on-past-its-last-series` is expected to fail.
