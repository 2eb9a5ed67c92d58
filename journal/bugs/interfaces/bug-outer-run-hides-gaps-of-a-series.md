# `ls --missing` passes a run whose inner series has gaps

## How it showed

Found by an independent test of series. `ls --missing` of a run says "No gaps" although a series within it lacks most of its frames.

`ls --missing visit`, where visit/scan1 is a series. Plain chunks in inner runs are checked, and `retire visit` takes the series along.

## Cause

Only the named run is opened as a series (crates/cli/src/gaps.rs). In an inner one, the packs' names pass for frames, and the numbers of their links have no gap.

## Fix

Each series within the run is surveyed, and its packs' names are left out (crates/cli/src/gaps/packed.rs). A run that is itself a series had the same flaw: its inner runs and lost files were not checked. Now they are.

## Cost

The index of each pack is read.

## Test

`scripts/repro/interfaces/outer-run-hides-gaps-of-a-series`.
