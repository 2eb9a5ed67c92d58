# A receiver with a new run mixed two series, and left no mark

## How it showed

Found by an independent test of the receiver. A shared Stream V1 detector restarted, and its new series 1 was spooled. A receiver with a new `--run` filled the old series' gaps with it, and the mixture was exported.

## Cause

Another run's messages had a write of their own, which left those that conflict in the spool.

## Fix

Both ways share `put_in_series`, which keeps such a message beside the other. That marks the series.

## Test

`scripts/repro/interfaces/new-run-mixes-two-series-unmarked`.
