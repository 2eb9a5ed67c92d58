# A voter with a bad sector in its table was never replaced

## How it showed

Reads of one sector failed with `EIO`. The voter stopped there, started again, and met it again a minute later, while `status` said `healthy` (`scripts/repro/consensus/voter-table-bad-sector`).

## Cause

Only a wrong checksum counted as damage.

## Fix

A voter that fails marks its table as suspect, and scrubs it a second after it starts again. An `EIO` before that pass has ended is damage, and the seat is replaced as for rot.
So one error that passes costs no seat.

## Cost

An empty file, `scrub-suspect`, in the voter's folder, which older releases ignore. Two passing errors within one pass, which is hours on a large table, cost a snapshot.

## Test

`a_voter_whose_table_cannot_be_read_again_is_replaced_and_one_whose_error_passes_is_not`.
