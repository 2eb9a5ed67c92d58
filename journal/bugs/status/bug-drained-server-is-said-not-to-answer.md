# Drained server is said not to answer (open)

**Found by** an independent test from the manual alone.

## How it showed

After a drain, `status` and an alert say that the running server does not answer.

## Cause

By reading: `confirm_servers` does not ask draining servers, and `judge` takes that for silence.

## Fix

None has been tried.

## Test

`scripts/repro/status/drained-server-is-said-not-to-answer` is expected to fail.
