# Unreadable chunks count as fully copied (open)

**Found by** an independent test from the manual alone.

## How it showed

All three holders of a chunk are dead, and `status` says that no chunk is short of copies until they are fenced.

## Cause

By reading: `Healing::short` leaves out servers that are down and not yet fenced.

## Fix

None has been tried.

## Test

`scripts/repro/status/unreadable-chunks-count-as-fully-copied` is expected to fail.
