# A listed read hung beside a read-ahead

## How it showed

An independent test of the client called `get_listed` in the body of a loop over `buffered` listed reads of the same run. The call never ended, whatever its timeout.

## Cause

The reads of a run share the question whether it was retired. They took turns through a fair mutex, and nobody polled the read whose turn it was while the body ran.

## Fix

The question is a shared future, which every read that waits for it drives.

## Test

`a_read_does_not_wait_for_one_that_is_no_longer_polled` in `client/src/listed.rs`.
