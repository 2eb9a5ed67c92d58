# A group ended without an evicted run's chunks

Found by an independent test of the project's record.

## How it showed

Of 25 chunks that were listed, a follower got 5. A group got 5, and ended.

## Cause

The log judged by counts whether its feed had a run. They included retired chunks of an inner evicted run.

## Fix

The [search of evicted runs](bug-evicting-an-upgraded-run-empties-its-feed.md) compares IDs.

## Test

`evicted_runs_are_followed_whole_through_two_recoveries`.
