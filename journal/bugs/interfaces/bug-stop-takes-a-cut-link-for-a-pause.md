# A receiver that is stopping takes a cut link for a pause (open)

## How it showed

Found by an independent test of the fixes for the receiver. A receiver that is stopping takes half a second of packet loss for a pause, and the detector's queue is lost.

100 images a second, one SIGTERM, and the link drops packets for 0.5 s while the receiver reads on.

## Cause, by reading

`bear_silence` (crates/ingest/src/link.rs) leaves after 350 ms without data, although the detector's TCP only waits to send again. It never asks whether the peer has answered during that silence.

## Fix

Open. No fix has been tried.

## Test

`scripts/repro/stop-takes-a-cut-link-for-a-pause` is expected to fail.
