# A replay used up a quota

Found by an independent test of series and groups.

## How it showed

Pure retries grew a run from 72 MB to its quota of 80 MB.

## Cause

Packs were committed ahead before the writer knew of the chain.

## Fix

[Nothing is sent ahead](bug-refused-frames-are-stored.md).

## Test

`a_replay_is_acknowledged_in_every_stage_and_stores_nothing` in `crates/series/tests/model.rs`.
