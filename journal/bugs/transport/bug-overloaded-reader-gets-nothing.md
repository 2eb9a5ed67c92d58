# An overloaded reader gets nothing (open)

## How it showed

Found by an independent test of overload. One client is asked for frames of 4 MB twice as fast as its link carries them, as a gateway or viewer may be.

A steady demand above capacity, for longer than the calls' timeout (the default, 10 s). No fault.

## Cause, by reading

`Fetcher::poll` (crates/links/src/fetcher.rs) starts large fetches oldest first, however little time they have left. Once the queue is as long as the timeout, each starts just before its deadline. `Fetcher::cancel` leaves the request with the holder, so the link stays full of replies that nobody awaits. The writer's queue has `Item::is_too_late` against this very thing, and the reader's has nothing.

## Fix

Open. No fix has been tried.

## Test

`scripts/repro/overloaded-reader-gets-nothing` is expected to fail. CI leaves it out, since it overloads its cluster.
