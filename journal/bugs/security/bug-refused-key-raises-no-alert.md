# No alert fires for a key whose writes are denied (open)

## How it showed

Found by an independent test of what the product assumes of other systems. ChunkcastBeamlineRefused cannot fire for a beamline whose key is revoked, or that writes outside its prefixes.

A beamline's writer keeps writing to a prefix that its key lacks. Then its key is revoked, and it writes to its own.

## Cause, by reading

The rule needs chunkcast_beamline_refused_total to keep rising for five minutes. Servers count there only the offers that they refuse, and these writes end as `denied` before that.

## Fix

Open. No fix has been tried.

## Test

`scripts/repro/refused-key-raises-no-alert` is expected to fail.
