# A receiver that is stopping takes a cut link for a pause

## How it showed

Found by an independent test of the fixes for the receiver. A receiver that is stopping takes half a second of packet loss for a pause, and the detector's queue is lost.

100 images a second, one SIGTERM, and the link drops packets for 0.5 s while the receiver reads on.

## Cause

The receiver left after 350 ms without data, although the detector's TCP only waited to send again.

## Fix

In a pause the receiver sends a ZeroMQ ping, whose answer comes behind all that the detector has sent. It leaves only on a prompt answer with no message before it, and then reads until the detector closes.

ZeroMQ before 4.2 has no ping. There it needs 1.8 s of silence, an answer to a TCP probe, and after a cut as long again as the cut lasted.

## Cost

A receiver whose detector is out of reach or frozen takes 240 s to stop, or a second signal.

## Test

`scripts/repro/interfaces/stop-takes-a-cut-link-for-a-pause`.
