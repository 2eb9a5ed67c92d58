# A receiver that was short of processor time spooled images seconds late

## How it showed

On a busy host, a killed receiver lost images that it had read 132 ms before. With 30 busy processes on its core and the cluster out of reach, images of 200 kB at 100 a second reached
a spool in memory after 0.8 to 1.3 s (the medians of three runs).

## Cause

The timers that spool messages ran on the threads that also hash them. Each of those threads did its own writes to the spool, and first had to hand its other tasks to another thread, which waited
for the processor in its turn. And every message used up half of the 100 ms in waiting for a cluster that was known to be silent.

## Fix

One thread does nothing but hand messages to [the spool's threads](bug-hung-spool-stops-a-receiver.md). Once a message has been spooled, later ones are spooled at once, until one is acknowledged.
In three such runs the median was 9 to 13 ms, and the worst 99 ms. With the spool on a shared disk, the worst was 224 ms.

No fix can cover a host that does not run the receiver: it can be stopped between reading a message and writing it, for any time, and ZeroMQ has no acknowledgements.

## Cost

One more thread, and a few more messages are spooled when the cluster is slow. Goodput was not measured.

## Test

`test_a_receiver_that_is_short_of_processor_time_does_not_fall_behind_with_its_spool` in `python/tests/test_receiver_faults.py` puts 30 busy processes on the receiver's core, sends 200 images at 100 a second,
and allows 1 s from the send to the spool for all but nine. Without the fix that took 1.8 to 7.2 s in three runs, and with it 0.05 to 0.1 s in five.
In a review it passed without the fix in three runs of five, and its first form in one of three: both took 0.65 to 1.6 s. So it cannot be the fix's only test.

Its clock is the processor time of those 31 processes, which is real time on a quiet machine. By the wall clock it failed when others used the same core: ZeroMQ's thread had then run for 35 ms and waited 5 s,
so the test measured how long messages lay unread.

`test_the_spool_does_not_wait_for_the_threads_that_hash` never lets those threads run, and messages must reach the spool all the same. One message, of as many as it takes, must get there in less than
the 50 ms that it would wait for the cluster. Then one burst of 200, of as many as it takes, must get there in 3 s.
