# One slow disk kept a successor from seating its voters

## How it showed

The outside check's `new-runs-during-recover`, seed 8202, twice of two: 20 s after `recover` began, the new log had fewer than three voters, so no new run took writes. One disk of seven was slow.

## Cause

The leader adds one learner at a time, and chose the slow server first. Its snapshot took 17 s, where each of the others took half a second. A learner that answers was given `repair_after` and 30 s more.
That patience suits a log that is serving. A successor takes no write until four vote.

## Fix

While a successor is shut and short of four voters, it passes over a learner that has not caught up in 3 s and the time for a slow snapshot, if an untried server has room. The wait doubles each time, since all may be slow.
A server that was passed over is tried last, but does not count as having failed, so it cannot cause a vote to be given to an absent one.

Not built: several learners at once. It would need no limit on time, but each step of the plan assumes one.

## What stays

A founder whose own disk is slow still slows the new log. So does a slow server that catches up in time, while it is needed for a majority.

## Test

`a_successor_passes_over_each_slow_learner_once_and_waits_longer_each_time`. In the scenario, with that seed, four now vote 5.2 s after the first learner was added.
