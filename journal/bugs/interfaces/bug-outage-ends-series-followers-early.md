# An outage ended a series' followers early

Found by an independent test of series and groups.

## How it showed

The end was committed first, and the cluster was down for 11 s. Followers exited 0 with a tenth of the frames.

## Cause

The wait for missing frames was the time since the last commit, whether or not the cluster had answered.

## Fix

The client's follower adds up the time between answers with no news. A gap counts for 1 s at most, and an error starts it again. Followers and workers both use that.

## Test

`test_time_with_no_answer_does_not_use_up_the_wait_for_a_late_frame` in `python/tests/test_patience.py`.
