# A follower skipped an evicted run at a second `recover`

Found by an independent test of the operator's procedures.

## How it showed

A paused follower went on to the newest chunk with 0 of the run's 20.

## Cause

It asked for evicted runs only at the first successor that it entered.

## Fix

It remembers in which log it made the [search of evicted runs](bug-evicting-an-upgraded-run-empties-its-feed.md), and repeats it in each later one.

## Test

`evicted_runs_are_followed_whole_through_two_recoveries`.
