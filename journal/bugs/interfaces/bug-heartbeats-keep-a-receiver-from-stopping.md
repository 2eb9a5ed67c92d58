# A sender's heartbeats keep a receiver from stopping (open)

## How it showed

Found by an independent test of the fixes for the receiver. With a heartbeat every 20 ms, an idle receiver still ran 8 s after SIGTERM. With one every 200 ms it stopped.

## Cause

A PING counts as a message, so the stream [never pauses](bug-stopped-receiver-loses-images.md).

## Fix

Open. No fix has been tried.

## Test

`scripts/repro/heartbeats-keep-a-receiver-from-stopping` is expected to fail.
