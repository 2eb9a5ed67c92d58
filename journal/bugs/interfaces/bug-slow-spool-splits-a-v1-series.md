# A spool that was slow to open split a Stream V1 series

Found by an independent test of the receiver.

## How it showed

Beside 400,000 spooled files, the next receiver gave the rest of the series a new ID.

## Cause

It read the notes last, and named messages before it had them.

## Fix

The notes are read first. A first message with no header waits for the spool's notes, and if they do not name its series, for the cluster's.

## Cost

It waits until 10 s after the start for a hung disk, and 2 s for a silent cluster. After that the series is split, and neither part is called complete.

## Test

`test_a_series_goes_on_beside_a_spool_that_is_slow_to_open` in python/tests/test_receiver_verdicts.py.
