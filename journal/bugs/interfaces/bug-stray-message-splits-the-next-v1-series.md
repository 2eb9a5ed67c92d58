# A stray message split the next Stream V1 series

Found by an independent test of the receiver.

## How it showed

One late image of series 1 parted series 2 from its header.

## Cause

Only one series was remembered, and the stray replaced it.

## Fix

The tracker knows each series' stage. A message with no header ends only series with a lower or the same number, and a repeated `end` goes to the series that it ended.

## Test

`test_a_stray_of_the_last_series_leaves_the_next_whole` in python/tests/test_receiver_verdicts.py.
