# The second await of a failed call succeeded

**Found by** an independent test of the fixes of the clients.

## How it showed

A loop awaited one `AsyncClient.put` again, and got `None` with nothing stored.

## Cause

A finished generator raises `StopIteration`, where a coroutine raises `RuntimeError`.

## Fix

A finished call raises `RuntimeError`.

## Test

`scripts/repro/python/second-await-of-a-failed-put-succeeds`.
