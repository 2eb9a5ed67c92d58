# A clean stop in mid-series lost images

Found by an independent test of earlier leads.

## How it showed

A dozen restarts of one of two receivers lost about 30 of 40,000 images.

## Cause

The receiver read on for 1 s, and then closed its socket with messages in it and on the way.

## Fix

It reads on until the stream pauses, or leaves just after an image of a slow stream. It then shuts only its own direction down, and reads until the detector closes. So it keeps every message that the detector sent whole.

## Cost

A stop can take 240 s, and it takes a third signal to kill the receiver. If it leaves without a pause, the detector drops what it had queued and not sent. So it does if it queues a message in the instant of the leaving. ZeroMQ has no way to prevent either.

## Test

`test_a_stop_takes_all_that_the_detector_sent_before_it_learnt_of_it` in python/tests/test_receiver_losses.py.
