# A short series that was evicted made every later receiver exit 4

Found by an independent test of the receiver.

## How it showed

The host could not read the archive, so each look at the series failed, and its note stayed.

## Cause

An archive out of reach was taken for an outage.

## Fix

An incomplete verdict stands when its series is evicted or retired, and is its last. A series with no verdict yet is called incomplete and `unchecked`.

## Test

`test_a_short_series_that_is_evicted_troubles_no_later_receiver` in python/tests/test_receiver_verdicts.py.
