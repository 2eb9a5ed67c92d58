# A successor that was still shut acknowledged retries and retirements

## How it showed

`recover` was run on one side of a cut. Writes of IDs that the new log knew were acknowledged there, although that log later yielded. `retire` exited 0 there too, while the old log could go on taking
chunks under the name, which the retirement then deleted. Other writes in the minority waited for their timeout and ended as `unavailable`.

## Cause

Being shut only kept unknown IDs out. And a successor seats its voters among the servers that it reaches, so a minority has a majority of those seats.

## Fix

A write does not count the word of a shut log, and asks again when the log is open (`client/src/core/put.rs`). A successor takes no new retirement until it opens.
`recover` tells the successor who the old voters were. While it is shut, writes end at once as `no-majority`, until most of those and most of all servers have joined it or are declared lost.

## Cost

During a recovery no write is acknowledged, not even one that brings back a lost chunk, and `retire` cannot make room. There is one more step in the log, one more field in the ledger and one more flag in the voter's status.
Writes that are open when `recover --force` begins end as `no-majority`. If `recover` is killed before that step, only the count of servers tells a minority.

## Test

`a_shut_successor_acknowledges_neither_a_retry_nor_a_retirement`, `old_voters_that_were_only_cut_off_are_shut_out`, and
`a_successor_is_in_a_minority_until_most_former_voters_have_joined_or_are_declared_lost`.

Reviewed independently: `old_voters_that_were_only_cut_off_are_shut_out` expected `unavailable` at a timeout of 2 s, and now demands `no-majority`, which is the promised answer. It no longer bounds the time of that
refusal; the outside check's `recover-on-both-sides` does.
