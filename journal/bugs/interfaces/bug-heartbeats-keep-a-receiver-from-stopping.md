# A sender's heartbeats keep a receiver from stopping

## How it showed

Found by an independent test of the fixes for the receiver. With a heartbeat every 20 ms, an idle receiver still ran 8 s after SIGTERM. With one every 200 ms it stopped.

## Cause

A PING counted as a message, so the stream [never paused](bug-stopped-receiver-loses-images.md).

## Fix

The pause is counted from the last message, across commands.

## Test

`scripts/repro/interfaces/heartbeats-keep-a-receiver-from-stopping`.
