# A successor that was still shut confirmed placements

## How it showed

`recover` was run behind a cut, while the old log went on. `locate` gave different holders on the two sides, and called both confirmed. Under load, writes on the small side ended as `busy`.

## Cause

A log that may not be the only one refused unknown IDs, but answered for known ones as any majority does. Writers repeated their refused writes, and took the backlog for overload.

## Fix

A voter tells those attached to it that its log is shut. `locate` then says `confirmed: false`, and a write that fails is `unavailable`, or [`no-majority` in a minority](bug-shut-successor-acknowledges.md).

## Cost

One more flag in the voter's status.

## Test

`old_voters_that_were_only_cut_off_are_shut_out`. It does not cover the answer under load.
