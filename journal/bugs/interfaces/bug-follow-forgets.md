# `follow` gave only part of a run, and saved cursors expired

## How it showed

Store 5 frames, let another beamline commit 8.5 million chunks, and store 5 more. `follow` gave the last 5, and a saved cursor was refused. It warned, but it did so
for a new run too.

## Cause

The order of commits was one ring of 8.4 million IDs for the whole cluster. That is 14 minutes at 10,000 a second.

## Fix

Each run keeps its own order for as long as it is stored. See [following any run](../../decisions/following-any-run.md).

## Test

`crates/placement/src/store/following/tests.rs`, and `assert_recovered` in `crates/cli/tests/end_to_end/recovery.rs`.
