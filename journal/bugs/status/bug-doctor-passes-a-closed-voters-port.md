# Doctor passes a closed voters' port (open)

**Found by** an independent test from the manual alone.

## How it showed

With the voters' port closed on spare servers, a dead voter is never replaced, and `doctor` passes.

## Cause

By reading: `Doctor::run` never tries that port.

## Fix

None has been tried.

## Test

`scripts/repro/status/doctor-passes-a-closed-voters-port` is expected to fail.
