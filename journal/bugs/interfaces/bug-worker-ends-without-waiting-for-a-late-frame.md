# A group's last worker did not wait for a late frame

Found by an independent test of the clients and connectors.

## How it showed

After 11 s of work on one frame, it ended 0.1 s after the series did.

## Cause

The worker noted the time of news in only one of the two places that hear commits.

## Fix

[The follower keeps that time](bug-outage-ends-series-followers-early.md).

## Test

`test_time_with_no_answer_does_not_use_up_the_wait_for_a_late_frame` in `python/tests/test_patience.py`.
