# A staging waited out its timeouts in turn

**Found by** an independent test of the fixes of the clients.

## How it showed

An outage began while a repeated `upload_folder` read its files back. It raised after 11 to 18 timeouts.

## Cause

The threads were admitted one by one, and each looked for the errors of the others only once it had a piece.

## Fix

Each looks before it begins a transfer.

## Test

`test_no_transfer_begins_after_another_has_failed`, and by hand `scripts/repro/python/staging-waits-out-its-timeouts-in-turn`.
