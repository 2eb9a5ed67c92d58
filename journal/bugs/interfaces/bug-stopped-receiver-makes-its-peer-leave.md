# A receiver that was stopped made its peer leave in mid-series

**Found by** an independent test of the receiver's fixes. No release had it.

## How it showed

Two receivers with `--series 1` shared a detector, and one got SIGTERM. The other left at the next pause, and 23 of 100 images were stored.

## Cause

A receiver that stops gives a last verdict on the series under way. It told that to its peers like any other, and they counted the series as done.

## Fix

Only a verdict on a series that has ended or been overtaken is told.

## Test

`scripts/repro/interfaces/stopped-receiver-makes-its-peer-leave-in-mid-series`, which failed before the fix.
