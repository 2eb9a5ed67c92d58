# A stalled receiver left a slow stream with messages queued

Found by an independent attempt to break the receiver's fixes.

## How it showed

At six images a second beside a full spool, one SIGTERM lost 30 of 117 messages. So did one at the start of a burst.

## Cause

The receiver left just after a message of a stream that had been slow, if its own buffer was empty. Large reads pass that buffer by, so it said nothing of the socket.

## Fix

It leaves only if the socket too stays empty for 15 ms.

## Test

`test_a_stop_in_a_slow_stream_does_not_leave_while_more_waits_in_the_socket` in `python/tests/test_receiver_losses.py`.
