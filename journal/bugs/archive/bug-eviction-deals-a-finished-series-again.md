# An eviction deals a finished series again (open)

## How it showed

Found by an independent attempt to break the fixes of the store and of following. In a cluster that was ever recovered, even before the series was written, `p1/dark` is evicted and then `p1`. The finished group of `p1/scan` is dealt all 30 frames again, in 2 of 2 runs. This is a regression: 4a446ef2 passes.

## Cause, by reading

A condition in crates/placement/src/state_machine/retiring.rs is true whenever `evicted_chunks > 0`. crates/placement/src/follower_groups.rs then resets every group of a series.

## Fix

Open. No fix has been tried.

## Test

`scripts/repro/eviction-deals-a-finished-series-again` is expected to fail.
