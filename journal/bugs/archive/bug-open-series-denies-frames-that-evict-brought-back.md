# An open series denied frames that an eviction had brought back

Found by an independent test of series and groups.

## How it showed

A reader had seen a chain with a pack that `recover --adopt` had given up. After the run's eviction every new reader got that pack's frames, and the old one called them missing.

## Cause

It kept the empty link until the log changed.

## Fix

Before it calls a frame of such a chain missing, it lists the chain anew. An idle writer forgets its empty links, and a follower reads those blocks again when the log says that chunks may be back.
Each look at a missing frame of such a chain costs a listing and its indexes.

## Test

`an_open_series_finds_the_frames_that_an_eviction_brings_back`.
