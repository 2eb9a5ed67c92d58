# A power cut just after a promotion stopped every election

## How it showed

In the log's simulation, six voters returned from a power cut and none was elected in a minute. So it went with four of five, after a leader died during a promotion.

## Cause

The longest log was that of the new voter, which did not know that its promotion was committed, and so never stood. It was everybody else's floor, so they did not stand either.

## Fix

Seats that are only pending no longer raise the floor: since [bug 5](bug-05-old-disk-at-a-promotion.md), whatever was committed while they were pending is on a majority of the old
voters too. And a report now carries its sender's commit, so a voter that holds that entry learns of its promotion from any other that knows.

## Cost

One more field in a report.

## Test

`a_power_cut_just_after_a_promotion_ends_in_an_election`, `a_leader_that_dies_during_a_promotion_is_replaced_although_another_voter_restarts`,
`a_learner_with_the_longest_log_learns_of_its_promotion_from_a_report`.
