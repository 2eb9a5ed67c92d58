# Voters of two histories passed for a majority, and `status` said `busy` for good

## How it showed

After [a restore](bug-two-leaders-after-a-restore.md) or a wrong `--trust-disk`, three voters were given back their own folders. Neither history could then have a leader.
But `status` printed nothing, and said only that the cluster had more writes than it could take.

## Cause

A voter tells its clients that an election is on its way while a majority answers its probes. It counted the voters that it no longer hears because their commits differ. It learns that in two ways:
as a leader or from one, or from the position that a voter in doubt sends with its messages. In the second case it drops them, and their sender does not know.

## Fix

It counts neither kind, and its echoes tell a sender of the second kind that it has no vote to give it. With only the first kind left out, four of four runs with a wrong `--trust-disk` still said `busy`.
Clients say `no-majority`, and `status` gives one voter's view. `recover` ends that state, as it did.

## Cost

None.

## Test

`voters_that_have_other_commits_make_no_majority` and `voters_that_do_not_hear_a_wrongly_trusted_log_make_no_majority_with_it` in the voter's `tests/history.rs`.
