# No alert fires for a key whose writes are denied

## How it showed

Found by an independent test of what the product assumes of other systems. ChunkcastBeamlineRefused cannot fire for a beamline whose key is revoked, or that writes outside its prefixes.

A beamline's writer keeps writing to a prefix that its key lacks. Then its key is revoked, and it writes to its own.

## Cause

Servers counted only the offers that they refuse, and the client ends these writes as `denied` before any offer.

## Fix

The client tells one server, with the datagram `WriteDenied`, ten times a second at most.

## Cost

One more kind of datagram.

## Test

`scripts/repro/security/refused-key-raises-no-alert`.
