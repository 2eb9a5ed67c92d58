# A Rust follower of new chunks misses some if its first call is cancelled (open)

## How it showed

Found by an independent test of earlier tests' leads. A Rust follower from `Cursor::Newest` whose first call fails or is cancelled misses what commits before its next call.

The servers pause for half a second during the first `next`, which the caller has wrapped in a timeout.

## Cause, by reading

The cursor stays `Newest` until a page is taken (follower.rs). `Files::follow`, and so C and Python, ask at once.

## Fix

Open. No fix has been tried.

## Test

`scripts/repro/cancelled-follower-of-new-chunks-misses-some` is expected to fail. CI leaves it out, since it builds a program with Cargo.
