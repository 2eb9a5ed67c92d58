# A series from another receiver's spool ended a receiver in mid-series

**Found by** an independent test of the receiver's fixes. No release had it.

## How it showed

Two detectors shared a run and a spool. One's receiver was stopped in an outage. The other, with `--series 1`, sent what it had left, counted that series, and left with 21 of its own 100 images.

## Cause

A series that is finished from the spool counts, and sweeps had made the spool grow after the start.

## Fix

Once a sweep has brought files, such a series counts only if it was in the spool at the start.

## Test

`scripts/repro/interfaces/another-detectors-spool-ends-a-receiver-in-mid-series`, which failed before the fix.
