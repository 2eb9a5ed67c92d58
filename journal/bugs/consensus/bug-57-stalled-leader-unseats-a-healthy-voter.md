# A leader that stalled while it removed a dead seat removed a healthy one too

## How it showed

In the voters' rig, a leader was paused for 200 ms twice while it replaced a dead voter. A healthy voter lost its seat as well.

## Cause

The removal was committed, and the next tick ran before it was applied. The plan still saw six seats. The dead one had no peer any more, so it passed for fit, and another was the worst.

## Fix

`Office::tick` makes no move unless the applied seats are the committed ones.

## Cost

Such a move waits for the next tick.

## Test

`a_leader_that_stalls_while_it_removes_a_dead_seat_removes_no_other`.
