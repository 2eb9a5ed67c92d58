# A series was called complete before its spooled messages were read

Found by an independent test of the receiver.

## How it showed

The next receiver said `complete` of an old series, while messages that conflict with it lay in the spool.

## Cause

A spooled message counted as pending only once it had been read.

## Fix

No inherited series is judged until each message that was left has had one attempt at reading. At a stop, a series with pending messages is not called complete, and keeps its note.

## Cost

Inherited verdicts wait for the whole spool.

## Test

`test_no_series_is_called_complete_before_its_spooled_messages` in python/tests/test_receiver_verdicts.py.
