# A voter whose disk hangs keeps its readers (open)

## How it showed

Found by an independent test of the core. One voter's disk hangs while the cluster is only being read. Its clients must turn to the other four.

## Cause, by reading

Reads of the table wait with no deadline (crates/voter/src/queries.rs). A voter sends its clients away only if it lags behind commits, and an idle log has none.

## Fix

Open. A fix was drafted, and has not been merged.

## Test

`scripts/repro/hung-voter-keeps-its-readers` is expected to fail. CI leaves it out, since it takes over a minute.
