# One old disk lost an entry that was committed together with a promotion

## How it showed

In the log's simulation: "violation: entry 7 changed".

## Cause

Seats take effect when they are committed. So three of the five old voters could commit a promotion and what followed it. If one of them forgot that, it asked three of the
six new voters, and those need not include either of the other two. A new leader that inherited the promotion could do the same with its election and its first entry,
and so could a removal from five voters to four.

## Fix

While a change of voters is uncommitted, the leader takes no proposal, and an election or a commit needs a majority of both the old and the new voters (`Ballot`, and `Joint`
in `replica/leading.rs`). Refusing proposals alone passes the first test below and fails the second. Asking the previous voters too would wait for ever for one that was removed.

## Cost

The log pauses for one commit at each promotion and removal; that was not measured. The majority of the new voters was needed for the next entry in any case.

## Test

`one_old_disk_loses_no_commit_that_was_made_together_with_a_promotion`, `one_old_disk_loses_no_commit_of_a_leader_that_inherits_a_promotion`. The exhaustive model now has
a promotion and a removal, and refutes the first without joint majorities: `an_old_disk_is_safe_across_a_promotion_with_joint_majorities`,
`an_old_disk_is_safe_across_a_removal`.
