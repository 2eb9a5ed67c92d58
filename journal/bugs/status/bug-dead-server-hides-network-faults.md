# Dead server hides network faults (open)

**Found by** an independent test from the manual alone.

## How it showed

Beside any dead server, `status` and its page report no fault of the network.

## Cause

By reading: `probe` tests the network only in a healthy cluster, and reports what it has not examined as well.

## Fix

None has been tried.

## Test

`scripts/repro/status/dead-server-hides-network-faults` is expected to fail.
