# A call outlived its timeout while it waited for its turn

## How it showed

A `put` and a `status` with a timeout of 1 s each took 17 s, beside other writes that were stalled.

## Cause

The client waited for memory and for a place with no deadline, and writes could take every place.

## Fix

The core times the wait (`Command::Wait`), since the caller's runtime may have no timer, and the call then ends as `busy`. Writes and other calls have separate places.

## Cost

Two more messages to the core's thread for a call that has to wait. Not measured.

## Test

`crates/cli/tests/call_timeouts.rs`.
