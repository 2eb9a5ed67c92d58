# Failed blocks starve a follower's good ones

## How it showed

Found by an independent test of the fixes to series. With 40 of 100 packs lost, a follower gave none of the other 60 frames in 20 s.

## Cause

Since [failed blocks are read again](bug-live-follower-never-rereads-a-failed-block.md), a retry that had ended always went first. With many, one had always ended.

## Fix

After a retry fails, the next call belongs to new commits and the other blocks (crates/series/src/follower.rs).

## Cost

An idle follower makes one short wait for commits after each failed retry.

## Test

`scripts/repro/interfaces/failed-blocks-starve-a-followers-good-ones`.
