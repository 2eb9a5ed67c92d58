# After a cut, a series' follower withholds frames until the detector stops

## How it showed

Found by an independent test of the clients. After a cut, a series' follower withholds stored frames for as long as the detector goes on.

A block takes the follower over 100 ms to read: here 4 MB at 200 Mb/s, five times the series' rate. It is cut off for 12 s.

## Cause

The retry of a failed block is dropped after 100 ms if any other has had a commit, and begins anew each time (crates/series/src/follower.rs).

## Fix

Each retry runs to its end on a thread of its own, eight at most (crates/series/src/follower/retries.rs). So it neither gives way nor holds up other blocks.

## Test

`scripts/repro/interfaces/live-follower-never-rereads-a-failed-block`. CI leaves it out, since it takes about a minute.
