# A worker is dealt `series.end` as if it were a frame

## How it showed

Found by an independent test of series. A worker that waits for a series which is being copied is dealt `series.end` as if it were a frame.

The chunks are copied in the order of their listing, in which series.end comes before series.json.

## Cause

With no description yet, `series_of` gives None, and the worker delivers the ID although it has a series' name (crates/groups/src/worker.rs). `number` is then None, and in C `modules` is empty.

## Fix

A worker reads a chunk of that name, and passes over it if it holds the end of a series.

## Test

`scripts/repro/interfaces/worker-is-dealt-a-series-end`.
