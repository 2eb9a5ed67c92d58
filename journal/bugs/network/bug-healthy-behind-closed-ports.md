# `status` said `healthy` while no write or read could succeed

## How it showed

With all UDP blocked, every put failed with "see `status`", which said `healthy`. With TCP to the servers' own ports blocked, reads failed, and neither `status` nor `doctor` found anything.

## Cause

Health was the leader's view, which rests only on the streams to the voters.

## Fix

Before `status` says `healthy`, it sends a datagram to every server and opens a stream to up to 32. A server that does not answer is `down`, and a note says which path failed. `doctor` tries every server's port.

## Cost

Up to 32 handshakes for each healthy `status`, and up to 5 s when servers are silent. The machine that runs it must reach the servers as a client does. Not measured.
The page of `status --listen` [does the same](../transport/bug-healthy-without-multicast.md).

## Test

`scripts/repro/network/healthy-behind-closed-ports`, which needs root.
