# Dead server's alert resolves at the fence (open)

**Found by** an independent test from the manual alone.

## How it showed

A dead server's alert resolves when it is fenced, and no other takes its place.

## Cause

By reading: deploy/alerts.yml has only `state="down"`.

## Fix

None has been tried.

## Test

`scripts/repro/status/dead-servers-alert-resolves-at-the-fence` is expected to fail.
