# One dead server of three ended a series' followers early

Found by an independent attempt to break the fixes of files and series.

## How it showed

Two voters answered, but no write could commit. Followers exited 0 with a tenth of the frames.

## Cause

[The first fix](bug-outage-ends-series-followers-early.md) counted every answer of a voter.

## Fix

After each second of that wait, the follower asks whether three servers are up, and starts again if not.

## Cost

With under three servers up, the follower of a series that lacks a frame does not end.

## Test

`test_the_wait_does_not_run_while_too_few_servers_are_up_for_a_write` in `python/tests/test_patience.py`.
