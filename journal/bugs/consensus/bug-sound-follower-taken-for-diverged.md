# A deposed leader took a sound follower for one of another history

## How it showed

It was found by reading, and then built by hand as in figure 8 of the Raft paper. A follower has entries of term 2, and has heard the leader of term 3, which lacks them. The leader of term 4 commits them.
The follower learns of that from a third voter's pre-vote, or its answer to a survey, and then answers a late heartbeat of term 3. That leader and the follower then heard each other no more until one restarted.
No answer was wrong, but the pair could not count toward one majority.

## Cause

A leader [takes a commit that it lacks for another history](bug-two-leaders-after-wrong-trust.md). That is right only if the commit was made in its term or earlier.
A pre-vote and a survey's answer pass on a commit without raising the term.

## Fix

A voter that learns of a commit in either way moves to the teller's term. Its answer then deposes the old leader. Snapshots come only from a voter's own leader, and need no change.

## Cost

One more write of the term, in that case alone. No format changed.

## Test

`a_commit_that_is_learnt_from_a_pre_vote_does_not_pass_for_another_history` and `a_commit_that_is_learnt_from_a_report_does_not_pass_for_another_history` in `crates/consensus/src/replica/election.rs`,
both seen to fail without the fix. It was not staged on real processes.

Reviewed independently: on real processes, two followers were paused, killed or put back on old folders 36 times, and the leader and its term never changed.
