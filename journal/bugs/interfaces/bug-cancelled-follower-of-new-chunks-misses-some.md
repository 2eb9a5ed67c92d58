# A Rust follower of new chunks misses some if its first call is cancelled

## How it showed

Found by an independent test of earlier tests' leads. A Rust follower from `Cursor::Newest` whose first call fails or is cancelled misses what commits before its next call.

The servers pause for half a second during the first `next`, which the caller has wrapped in a timeout.

## Cause

The cursor stays `Newest` until a page is taken (follower.rs). `Files::follow`, and so C and Python, ask at once.

## Fix

The first question outlives a cancelled call, so its answer fixes the cursor. If it fails, no moment is known, and the follower goes on from the oldest chunk with `may_repeat` set.

## Cost

A follower whose first call has failed gives old chunks too.

## Test

`a_follower_of_new_chunks_misses_none_if_its_first_call_is_cancelled_or_fails`, and `scripts/repro/interfaces/cancelled-follower-of-new-chunks-misses-some`.
