# A sealed series lent its verdict to a new one of the same name

Found by an independent test of the receiver.

## How it showed

12 of 20 images came, and the receiver said `complete`.

## Cause

The seal refused the marks of conflict, and the verdict looked only at the sealed run.

## Fix

Before a `start` or an image is diverted, a hidden chunk in the receiver's run marks its series. No receiver calls a marked series complete. A flag in the spool's note would not reach receivers that share the detector.

## Cost

Each look at a series asks for its run's stage.

## Test

`test_a_sealed_series_lends_its_verdict_to_no_other` in python/tests/test_receiver_verdicts.py.
