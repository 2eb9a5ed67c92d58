# A short pause of the servers fails a series' frames

## How it showed

Found by an independent test of the clients. After a pause of the servers that is well within the timeout, a series' writer hands back frames by the dozen.

20 frames of 150 kB a second, 60% of the writer's bound. The servers are paused for 6.5 s; the timeout is 10 s.

## Cause

The put that sat out the pause became the estimate of how long a put takes (crates/series/src/core/chain.rs). So frames with under 5 s left were taken for hopeless, and went last. And the backlog left as one pack of 16 MiB, which its oldest frames had no time for.

## Fix

The writer goes by the shorter of its last two puts. The oldest frames of a backlog are joined only by those that came within half of the time that they have left.

## Test

`a_pause_that_is_well_within_the_timeout_fails_no_frame_on_a_link_that_keeps_up`, and `scripts/repro/interfaces/short-pause-fails-a-series-frames`.
