# Dead voter disk raises no alert (open)

**Found by** an independent test from the manual alone.

## How it showed

A dead `voter_data` disk ends in `healthy`, with no failed disk and no alert.

## Cause

By reading: `failed_disks` counts only data folders, and `health` ignores `VoterState`.

## Fix

None has been tried.

## Test

`scripts/repro/status/dead-voter-disk-raises-no-alert` is expected to fail.
