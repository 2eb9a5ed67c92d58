# A receiver that was stopped made its peer leave in mid-series

**Found by** an independent test of the receiver's fixes. No release had it.

## How it showed

Two receivers with `--series 1` shared a detector, and one got SIGTERM. The other left at the next pause, and 23 of 100 images were stored.

## Cause

A receiver that stops gives a last verdict on the series under way. It told that to its peers like any other, and they counted the series as done.

## Fix

A verdict is told only once the cluster has the series' `end`. The first fix told it whenever the receiver took the series for over, and a second test showed that a broken connection of Stream V1 does that too.
Besides, a count that a peer or the spool has made up no longer ends a receiver while its own series runs.

## Test

`scripts/repro/interfaces/stopped-receiver-makes-its-peer-leave-in-mid-series` and `broken-connection-makes-a-peer-leave-in-mid-series`, which failed before their fixes.
