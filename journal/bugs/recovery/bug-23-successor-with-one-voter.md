# A successor was open with one voter

## How it showed

`status` said `healthy` with one voter. That server was cut off, `recover` was repeated, and a reader beside it was told `not-found` for a chunk that the next log had acknowledged.

## Cause

Opening did not look at the seats, and the next recovery tolerated two unheard servers, which could be a majority of so few.

## Fix

A successor opens only when four servers vote, or all that can. The next recovery [waits for every server](bug-17-recover-denies-an-absent-servers-chunks.md) as well. `status` says `degraded` while there are fewer seats than there could be.

## Cost

Writes wait for three copies of the table, one after the other, while the servers report. That was not measured with a large table.

## Test

`a_successor_opens_only_with_four_voters_or_all_that_it_can_have`, and `scripts/repro/recovery/lone-successor-voter-denies-chunks`.
