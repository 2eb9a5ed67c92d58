# A receiver exited 4 for a spool that was empty

**Found by** an independent test of the receiver's fixes. No release had it.

## How it showed

Two beamlines with limited keys shared a spool. One receiver exited 4 for 19 messages of the other, which had long been stored.

## Cause

Files that its key could not send were remembered for ever.

## Fix

Each sweep forgets the files that it no longer finds.

## Test

`scripts/repro/interfaces/receiver-exits-4-for-a-spool-that-is-empty`, which failed before the fix.
