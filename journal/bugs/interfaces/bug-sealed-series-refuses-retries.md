# A sealed series refused retries of stored frames

Found by an independent test of series and groups.

## How it showed

A replay at another pace had most of its frames handed back as `sealed` or `over-quota`.

## Cause

A pack was sent ahead to a free name, and that name's refusal went to every pack that waited.

## Fix

[Nothing is sent ahead](bug-refused-frames-are-stored.md), and those refusals go only to the frames that were in the put.

## Test

`a_replay_is_acknowledged_in_every_stage_and_stores_nothing` in `crates/series/tests/model.rs`.
