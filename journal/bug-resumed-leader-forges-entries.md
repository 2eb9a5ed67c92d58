# A resumed leader gave new entries the names of forgotten commits

## How it showed

In the voter's rig. The leader is [resumed from a snapshot](bug-resumed-voter.md), and takes a command in the 400 ms before it resigns. It is then told that it went back, and recovers as an old disk does.
Yet its ledger ended with that command in the place of a commit, and so did that of a follower which had been cut off since the snapshot.

## Cause

Raft takes two entries with one term and index for the same, since a leader never makes two. A resumed one does, so no later leader replaced the false entry.

## Fix

- **A proposal gets its index at once, but stays out of the log until a majority has answered a heartbeat that left after it** (`Proposals` in `consensus/src/replica/leading.rs`). A voter that knows does not answer a resumed leader.
  So a false entry reaches no disk and no follower, and it does not matter who loses power next. One that was proposed before the snapshot is the same in both histories.
  Proposals go when the lead does, as if the leader had died before its write. A leader that hands over logs them first.
- **Voters that recover together compare the leader's log with theirs** (`consensus/src/survey.rs`). A power cut of all takes their counts, so a leader that then comes back from a snapshot was never told, and they followed it.
  But a leader has every entry of its own term. If it reports less than one of them has, they promise a higher term before they answer any heartbeat. It is then one old disk, which cannot be elected.

The first fix held entries back on new streams only, and had the leader drop its uncommitted ones when it was told, or saw a commit of a later term. It failed if all five lost power before that, and it has been taken out. No voter drops what it has written.

A chained digest was not built. It would show that two logs differ, but not which is true, and the false one may be the longer.

## What stays open

If a majority answers because [none of it can know](bug-resumed-voter.md#what-stays-open), the leader goes on, and commits are lost as for any resumed voter. Ledgers can then differ too.
A follower that was resumed with it is one that cannot know, so those two and one that was cut off are such a majority, if they answer before a voter that knows.

Learners are not asked. If only a learner got an entry, all lose power, and the leader comes back from a snapshot of the time before, the leader makes another entry of that name.
The learner keeps the first and applies it, so its ledger differs from the voters', and it may be promoted. The same happened before this fix.
Voters that recover together could end the leader's term whatever its log, at the cost of an election. That passes the test below. It is not in, since two tests of floors and votes set their scenes by following such a leader, and need other scenes first.

## Cost

Each commit takes one more round trip between voters, and no more fsyncs. While it has proposals, the leader sends rounds of heartbeats back to back, as it does for reads. The effect on real machines was not measured.
If three or more voters recover while entries are written, a report that is merely late can cost an election. No format changed.

## Test

In the voter's `tests/resumed.rs`, `what_a_resumed_leader_logs_before_it_is_told_reaches_no_ledger`, `what_a_resumed_leader_logs_before_it_loses_power_reaches_no_ledger`,
`what_a_resumed_leader_logs_before_all_lose_power_reaches_no_ledger` and `a_leader_that_is_resumed_after_a_power_cut_of_all_is_not_followed`.
In the log's scenarios, `a_leader_that_no_majority_answers_gives_an_entry_to_no_disk`, `a_leader_that_hands_over_first_logs_what_it_has_taken`,
`proposals_that_wait_are_bounded_and_go_with_their_term` and `a_change_of_voters_that_waits_shuts_out_other_proposals`. Each fails if its part of the fix is taken out.
`a_learner_drops_an_entry_that_a_resumed_leader_has_forgotten` is expected to fail.
