# A receiver that was told to stop first sent its whole spool

## How it showed

A receiver got SIGTERM while it was sending a long series from its spool. It left the detector, and then ran on until that series was sent: 21 s in the test, and minutes with a full spool.
No message was lost from the spool, but during a restart nobody took frames for all that time.

## Cause

A stopping receiver looked at each series until it had a verdict, and each message that came during a look made that look out of date.

## Fix

While the spool is still sending, it looks once. A series that got no verdict keeps its note, and the receiver exits with 4. If the spool has emptied by then, it [looks again](bug-stale-last-verdict.md).

## Cost

The next receiver sends the rest, and gives that verdict.

## Test

`test_a_stop_does_not_wait_until_a_large_spool_is_sent` in `python/tests/test_receiver_faults.py`.
