# A stopping receiver called a series incomplete, and then completed it

## How it showed

A receiver was stopped while it was sending from its spool. It called the series incomplete, stored the rest while it closed the spool, and exited with 3. The series was whole, and no later receiver said so.

## Cause

The verdict at a stop counted as the last, although messages were still on their way. The exit code came from the spool as it was later.

## Fix

Such a series keeps its note. If the spool has emptied by the end, the receiver looks again. Otherwise it exits with 4, and the next one does.

## Cost

None.

## Test

`test_a_series_that_the_spool_completes_while_the_receiver_stops_is_called_complete` in `python/tests/test_receiver_faults.py`.
