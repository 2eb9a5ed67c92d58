# No read succeeded if handshakes took over 1.5 s

## How it showed

Against three holders that needed 2 s for a handshake, a `get` of 60 s broke off 99 handshakes and said `unavailable`.

## Cause

The fetcher replaced a silent stream after a fixed 1.5 s, and one that was accepted after a fixed 6 s.

## Fix

A new stream gets through sooner after a partition, but only an old one ever does if the holder is slow. So the oldest unfinished handshake goes on beside the new one, and whichever ends first is used.
The wait for a first reply doubles each time that it runs out, up to 96 s. Rebuilding uses the same fetcher.

## Cost

One more socket for each holder that is silent. A handshake is still ended after 10 s (`STREAM_HANDSHAKE`).

## Test

`holders_that_take_two_seconds_over_a_handshake_are_read_within_a_minute` and `a_holder_that_is_slow_over_its_first_reply_gets_longer_each_time`.
