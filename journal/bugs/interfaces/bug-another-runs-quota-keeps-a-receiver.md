# Another run's quota kept a receiver from ending

**Found by** an independent test of the receiver's fixes. No release had it.

## How it showed

A receiver with `--series 1` stored its series, and ran on for as long as another run's spooled messages waited for their quota. It then stored the next scan in its own run.

## Cause

It waited for all foreign files, even those that were put off.

## Fix

Files that the last pass has put off keep it no longer. It exits 4, since they are still in the spool.

## Test

`scripts/repro/interfaces/another-runs-quota-keeps-a-receiver-from-ending`, which failed before the fix.
