# A newcomer's death stopped a log that had three of its five voters

## How it showed

`scripts/repro/storage/half-the-disks-stop-all-orders` failed by chance. Two of five voters had lost their disks, and the script killed the sixth server while that was being given a seat.
A wait was added to the script (9f576ca8), on the guess that a third voter had been lost. That hid the bug.

## Cause

The leader promoted the learner before it removed a lost seat. Six voters need four, and so does the change that makes them six. Only three others lived, so from the proposal until the removal the log needed the learner.
The log does not grow while a change of voters is open, so the proposal could not be taken back either.

No majority was lost: the three voters that had run the log were sound throughout.

## Options

| Option | Verdict |
|---|---|
| Promote only a learner that has just answered | Not built. It shortens the window from 400 ms to a tick, and cannot close it |
| Swap both seats in one joint change | Not built. It works, but it is a new kind of change, which the model of old disks does not cover |
| Always remove a lost seat first | Built first. With one lost voter it gains next to nothing, and whoever sees that seat go would wrongly take five voters for granted. A test of ours did |
| **Remove a lost seat first if the promotion would make the learner needed** | Kept. Five voters, then four, then five all have a majority of three. The model covers that removal, with two old disks |

If the missing voters are not yet judged lost, the promotion waits until they are, or until one is back. So a drain of a voter waits while two others are down.

## A voter that only lagged was removed too

That rule took any lagging voter for lost if it was draining, damaged or short of space. With one voter dead, the drain of a second that had paused for half a second left four voters, of which three lived.
One more death before the promotion then stopped the log, although the removed voter could have caught up.

Such a seat now goes first only once it has been silent for 2 s, or behind for 30 s. Waiting for its fence was the simpler rule, but an operator who drains a dead voter would then wait `repair_after` with no voter to spare.
`a_draining_voter_that_lags_still_stands_in_for_one_that_dies` failed before.

## What stays

A log of one or three voters needs its newcomer from the promotion on. It must grow all the same, since it does not survive two old disks.

## Test

`a_newcomer_that_dies_beside_lost_voters_never_stops_the_log` kills the newcomer just before and just after its promotion, with five voters and with seven. The script has its first form again.
