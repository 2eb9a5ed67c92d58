# An eviction deals a finished series again

## How it showed

Found by an independent attempt to break the fixes of the store and of following. In a cluster that was ever recovered, even before the series was written, `p1/dark` is evicted and then `p1`. The finished group of `p1/scan` is dealt all 30 frames again, in 2 of 2 runs. This is a regression: 4a446ef2 passes.

## Cause

A condition in crates/placement/src/state_machine/retiring.rs is true whenever `evicted_chunks > 0`. crates/placement/src/follower_groups.rs then resets every group of a series.

## Fix

Chunks that were evicted earlier count as known, unless an inner run is retired, since the count then still includes its chunks.

Still open: the frames are dealt again if an inner run is retired, or if an earlier release made the recovery. That log must replay its entries by the old rule.

Only a retirement within an evicted run spoils the count. An attempt to look for those made voters panic, and was undone: an entry may read only rows that were fetched for it (crates/placement/src/store/fetching.rs).
The rule would also need a new edition.

## Cost

Before an eviction is applied, the names of its inner runs are read.

## Test

`scripts/repro/archive/eviction-deals-a-finished-series-again`. `scripts/repro/archive/eviction-beside-a-retired-run-deals-again` failed.

**How it ended.** The seal's count now tells whether an eviction brings chunks back, whatever is retired within the run. Both scripts pass.
