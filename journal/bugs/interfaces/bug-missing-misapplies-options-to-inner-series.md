# `ls --missing` misapplies its options to inner series

## How it showed

Found by an independent test of the fixes to series. `--expect 0-9` made up gaps in a run whose inner series has those frames, and `--pattern` could not leave out a sparse series.

## Cause

The [check of inner series](bug-outer-run-hides-gaps-of-a-series.md) never saw the options. They were applied to the descriptions' names instead.

## Fix

To the options, frame 7 of the series `scan` has the name `scan/7` (crates/cli/src/gaps/packed.rs). A series that cannot be checked is named in the error.

## Test

`scripts/repro/interfaces/missing-misapplies-options-to-inner-series`.
