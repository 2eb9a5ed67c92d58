# A late frame's writer must read the rest of its block

## How it showed

Found by an independent test of series. On a healthy cluster, `series put` of a missing frame says `unavailable` or `busy`, however often it is repeated.

A series with no shape, and so 1,024 frames in a block, has frames of 4 MB and lacks an early one. Here 100 frames follow it, and the writer has 200 Mb/s. A full block of 4 GB needs 3.3 Gb/s within the default timeout.

## Cause

To learn that a later pack lacks the frame, the writer fetches all of it, one pack after another, where a reader needs only its last bytes (crates/series/src/core/chain.rs). The time starts again only at a link that decides a frame, so it runs out, and the next process begins at link 0.

## Fix

The writer reads only a pack's index, unless the pack's size shows that it has one of the frames. The time starts again at each index.

## Cost

A retry of frames from the middle of a pack takes one more read.

## Test

`a_late_frame_reads_only_the_indexes_of_later_packs_and_has_time_for_each`, and `scripts/repro/interfaces/late-frame-must-read-its-whole-block`.
