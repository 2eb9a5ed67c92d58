# After `recover`, intact frames of a series were `not-found` and took other bytes

## How it showed

Thirty frames were put one by one on twelve servers. Six servers were wiped, with all the voters, and that destroyed four packs. After `recover`,
`series missing` said "No gaps in 4 frames". The 22 later frames that still had copies were `not-found`.

## Causes

- A pack with no copy and no record leaves a free name, which reads as the end of its chain.
- A withheld pack is listed with size 0. Readers and writers took that to mean that it had no slot above 0, and passed it.

## Fix

`recover` fills each gap with a copy of a neighbouring pack (`crates/series/src/gaps.rs`). The same trial then misses only the frames of the destroyed packs.
A withheld pack may have any slot, so the frames behind it are `unavailable` until it is adopted.

## What remains

The log opens before the gaps are closed. And a surviving pack may hold bytes that lost a conflict to the destroyed one, which then count.
A reader cannot tell either from what a dead writer leaves, since a pack does not say which links were committed before it.

## Tests

`recover_brings_back_the_frames_behind_a_pack_whose_record_is_lost` and `a_withheld_pack_is_not_passed_over`.
