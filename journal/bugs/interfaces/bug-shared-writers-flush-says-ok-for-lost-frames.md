# A shared writer's `flush` succeeded for frames that had failed

Found by an independent test of the clients and connectors.

## How it showed

Four C threads each put a frame and flushed in an outage. Only one was told.

## Cause

The first flush to wake took the writer's one error.

## Fix

`failures.rs` also keeps the error for each thread that has put a frame or is flushing.

## Test

`each_thread_whose_frame_has_failed_is_told_by_its_own_flush` in `crates/cli/tests/end_to_end/shared_writer.rs`.
