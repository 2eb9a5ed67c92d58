# `ls --missing` passes a run whose inner series has gaps (open)

## How it showed

Found by an independent test of series. `ls --missing` of a run says "No gaps" although a series within it lacks most of its frames.

`ls --missing visit`, where visit/scan1 is a series. Plain chunks in inner runs are checked, and `retire visit` takes the series along.

## Cause, by reading

Only the named run is opened as a series (crates/cli/src/gaps.rs). In an inner one, the packs' names pass for frames, and the numbers of their links have no gap.

## Fix

Open. No fix has been tried.

## Test

`scripts/repro/outer-run-hides-gaps-of-a-series` is expected to fail.
