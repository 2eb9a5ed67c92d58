# Status hides a server's only dead disk (open)

**Found by** an independent test from the manual alone.

## How it showed

When a server's only disk dies, `status` counts no failed disk, and after the fence `doctor` passes.

## Cause

By reading: `ask_for_failed_disks` asks only servers that are up.

## Fix

None has been tried.

## Test

`scripts/repro/status/status-hides-a-servers-only-dead-disk` is expected to fail.
