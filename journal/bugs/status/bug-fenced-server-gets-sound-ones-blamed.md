# Fenced server gets sound ones blamed (open)

**Found by** an independent test from the manual alone.

## How it showed

Once a dead server is fenced, `status`, `top` and an alert call sound servers slow, and those get no writes.

## Cause

By reading: `judge` in admin/src/status/pace/servers.rs leaves fenced servers out of its guard, although they stay in the groups.

## Fix

None has been tried.

## Test

`scripts/repro/status/fenced-server-gets-sound-ones-blamed` is expected to fail.
