# A read stays with a crawling holder

## How it showed

Found by an independent test of [an earlier fix](bug-readers-cut-each-other-off.md), which brought it in. A reader's link is congested for 3 s, and then the holder that was ahead crawls. The read ended as `busy` beside two idle holders.

## Cause

Holders that were cut short for being behind were asked again only if the leader sent no byte at all.

## Fix

They are asked again soon if the leader will miss the deadline, and else every 6 s [while there is time to spare](bug-second-chances-spoil-a-slow-read.md) (`review_outrun` in crates/links/src/fetcher/waste.rs).

## Test

`scripts/repro/transport/read-stays-with-a-crawling-holder`.
