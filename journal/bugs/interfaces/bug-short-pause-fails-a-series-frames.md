# A short pause of the servers fails a series' frames (open)

## How it showed

Found by an independent test of the clients. After a pause of the servers that is well within the timeout, a series' writer hands back frames by the dozen.

20 frames of 150 kB a second, 60% of the writer's bound. The servers are paused for 6.5 s; the timeout is 10 s.

## Cause, by reading

A pack that is stored and has waited 0.5 s for an earlier link is put again, and a link whose put failed is taken by the next pack (crates/series/src/core/chain.rs). Both join the back of the backlog.

## Fix

Open. That cause was read before writers [stopped sending packs ahead](bug-refused-frames-are-stored.md). Since then one run handed back 33 of 600 frames, where it was 51 to 55. The rest has not been traced.

## Test

`scripts/repro/short-pause-fails-a-series-frames` is expected to fail.
