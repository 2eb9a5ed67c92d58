# A step of the clock kept the receiver from its detector

Found by an independent test of the receiver.

## How it showed

After the clock was set back by 60 s, it connected 58 s late.

## Cause

The bundled libzmq ran its timers on `gettimeofday`.

## Fix

libzmq [is gone](bug-receiver-is-deaf-after-a-detectors-power-cut.md). Nor does the choice of the Stream V1 series to carry on depend on the time in its ID any more.

## Test

`test_it_connects_whatever_the_wall_clock_does` in python/tests/test_receiver_host.py.
