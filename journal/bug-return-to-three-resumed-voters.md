# Partly open: voters that returned to three resumed ones denied chunks

## How it showed

In the voter's tests, three voters were resumed from snapshots while two were off, and committed a hundred chunks. Then the two returned.

- If servers had closed the log meanwhile, a returning voter said `not-found` for a chunk whose commit was lost, in the moment in which it caught up.
- If no server in reach knew of a lost commit, it said `not-found` for chunks that the three had committed since.

## Cause

Nothing tells the three that they went back, so they skip no terms, and one term gets two leaders. The two take that leader's entries for those that they have, and skip them.

A voter [hears no closed log](bug-two-leaders-after-wrong-trust.md) once it has applied as far as the closing and is still open. But the messages that brought it there had also confirmed its reads.

## Fix

For the first case. If a voter hears a closed log while a read is being confirmed, it answers only if its own ledger is closed too. Otherwise it says `unavailable`.

## Cost

A sound voter may refuse a read that was under way when the log closed. No format changed.

## What stays open

The second case. And by reading, a voter that has skipped the closing applies the entries that it has been sent by then to an open ledger, so it may tell its servers of a commit that the log refused.

A fix is left to try. Entries could carry a digest of all before them, or each election could skip a random number of terms, so that two histories share no term. Either changes the log throughout.

## Test

In the voter's `tests/resumed.rs`, `voters_that_return_to_three_resumed_ones_deny_no_chunk_before_they_reach_the_closing`, seen to fail without the fix,
and `voters_that_return_to_three_resumed_ones_deny_none_of_their_chunks`, which is expected to fail. Real processes cannot be resumed from a snapshot in a test.
