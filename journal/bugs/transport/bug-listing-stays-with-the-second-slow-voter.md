# A listing stays with the second slow voter

## How it showed

Found by an independent test of [an earlier fix](bug-listing-never-ends-on-a-slow-link.md), which brought it in. Two followers' links carry 300 kb/s. About one `ls` in 30 then ended as `busy`, beside three fast voters.

## Cause

After leaving one voter in the midst of a message, a client took its own link for the cause, and stayed with the next.

## Fix

It stays only once most voters have been as slow, and goes back to none of them meanwhile. On a slow link of its own, that costs up to a second more for each page.

## Test

`scripts/repro/transport/listing-stays-with-the-second-slow-voter`.
