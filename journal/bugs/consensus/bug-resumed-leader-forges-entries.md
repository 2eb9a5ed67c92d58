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
- **Voters that recover together end the leader's term** (`consensus/src/survey.rs`). A power cut of all takes their counts, so a leader that then comes back from a snapshot was never told, and they followed it.
  Now they promise a higher term before they answer any heartbeat. It is then one old disk, which cannot be elected.
  At first they did so only if its log was behind theirs. But learners are not asked, so one that alone had the forgotten entry kept it, applied it, and could be promoted.

The first fix held entries back on new streams only, and had the leader drop its uncommitted ones when it was told, or saw a commit of a later term. It failed if all five lost power before that, and it has been taken out. No voter drops what it has written.

## What stays open

If a majority answers because [none of it can know](bug-resumed-voter.md#what-stays-open), the leader goes on, and commits are lost as for any resumed voter. Voters with the forgotten entries [are then heard no more](bug-return-to-three-resumed-voters.md).
A follower that was resumed with it is one that cannot know, so those two and one that was cut off are such a majority, if they answer before a voter that knows.

## Cost

Each commit takes one more round trip between voters, and no more fsyncs. While it has proposals, the leader sends rounds of heartbeats back to back, as it does for reads. The effect on real machines was not measured.
If three or more voters recover beside a leader, that costs an election, and they wait for a write to each disk of their cover, the leader's too. No format changed.

## Test

In the voter's `tests/resumed.rs`, `what_a_resumed_leader_logs_before_it_is_told_reaches_no_ledger`, `what_a_resumed_leader_logs_before_it_loses_power_reaches_no_ledger`,
`what_a_resumed_leader_logs_before_all_lose_power_reaches_no_ledger` and `a_leader_that_is_resumed_after_a_power_cut_of_all_is_not_followed`.
In the log's scenarios, `a_leader_that_no_majority_answers_gives_an_entry_to_no_disk`, `a_leader_that_hands_over_first_logs_what_it_has_taken`,
`proposals_that_wait_are_bounded_and_go_with_their_term` and `a_change_of_voters_that_waits_shuts_out_other_proposals`. Each fails if its part of the fix is taken out.
So does `a_learner_drops_an_entry_that_a_resumed_leader_has_forgotten`.

Two tests set their scenes by following a leader on the word of voters that had not recovered, and have new scenes with the same demands. In `a_restarted_voter_gives_no_vote_in_the_term_that_it_finds`, the leader and its follower now say that they have recovered, as any leader has.
In `a_floor_that_its_only_owner_loses_delays_the_election_by_under_a_second`, the entry is lost with a disk that is put back. `a_floor_in_the_leaders_memory_alone_delays_the_election_by_under_a_second` keeps the loss from memory, with two recovering voters.

Reviewed independently. The first two fail if the vote is not spent, or the second survey is five times as late. The third does not, since the other three elect without the two; it shows only that their floor is no hindrance.
On real processes, 12 staggered returns of three or five voters from a power cut took 13 elections, where 97fe7f1 took 10. Writes went on within 1.3 s of the last start in both.
