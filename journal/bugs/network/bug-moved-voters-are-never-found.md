# Servers and clients that kept running never found voters that had moved

**Found by** independent tests of the log, from the manual, and from other projects' reports.

## How it showed

Three voters moved, with correct files, and elected a leader. They then fenced the four servers that had stayed, and a running client said `no-majority` for good.

## Cause

The leader sent its map only to silent former voters, a server took such a map only if it had a new seat, and names were looked up once.

## Fix

The leader sends its map to every server that has been silent for 3 s, unless that is drained and fenced. A server that has no leader takes it. Nodes that seek a map also try each server's name or listed address.

## Cost

One handshake and one map a second for each silent server, and at most 16 a second in all. Not measured.

## Test

`scripts/repro/network/voters-move-together` and `host-names-go-and-change`. Both fail on 0.3.0.
