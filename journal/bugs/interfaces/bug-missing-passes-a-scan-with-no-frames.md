# `ls --missing` passes a scan with no frames

## How it showed

Found by an independent test of the fixes to series. A scan was created and got no frame, between two that have ended. `ls --missing` of the visit said "No gaps".

## Cause

The [check of inner series](bug-outer-run-hides-gaps-of-a-series.md) took `series.end` out of the check of names. Its note also named only the last series without an end.

## Fix

The names of descriptions and ends are both checked, and every series without an end is named (crates/cli/src/gaps/packed.rs).

## Test

`scripts/repro/interfaces/missing-passes-a-scan-with-no-frames`.
