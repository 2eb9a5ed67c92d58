# A stale reply shed reads, trials of multicast took 5 s, and small chunks passed each other

## How it showed

Found by [the last drawn seeds of 0.3.0](../../runs/last-seeds.md): 902109 and 908458, 901070, and congestion case 1010.

## Cause

That page has the three causes.

## Fix

- Only a read that is still wanted gives the forecast a sample.
- A trial that nobody answers ends at once, if groups are known to get no offers and an earlier trial has failed too. The first version ended any trial so. Under 20% of random loss it then lost a frame in 4 of 30 runs, against none.
- When a batch passes the queue, the queued chunks that may share by now join the batcher. An index by size spares it a walk of the queue.

## Test

`a_late_reply_of_a_returning_holder_has_no_read_shed` and `a_trial_of_multicast_that_nobody_answers_ends_at_once` in lab/sim/tests/seeds.rs, and `a_small_chunk_that_was_too_large_to_share_is_not_passed_by_its_like` in crates/transfer/src/sender/admission.rs.
