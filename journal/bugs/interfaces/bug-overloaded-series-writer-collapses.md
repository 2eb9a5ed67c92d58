# An overloaded series' writer stopped acknowledging

## How it showed

Found by an independent test of the clients. A series' writer that is offered more than its link carries stops acknowledging, while it goes on filling the disks.

A series with the default description (1,024 frames in a block), frames of 1 MB, the default buffer and timeout, and a bound of 120 Mb/s. No fault.

## Cause, by reading

The sender sheds packs that cannot meet their deadline. Each leaves a hole in the block's chain, and the packs that were sent ahead are stored, but wait for that hole (crates/series/src/core/chain.rs). The pack that then takes the hole is the oldest, and joins the back of the queue, so it is shed too.

## Fix

Writers [no longer send packs ahead](bug-refused-frames-are-stored.md). In 25 s the writer now acknowledges all of the 118 MB that are stored, where it acknowledged 0 to 12.

## Test

`scripts/repro/interfaces/overloaded-series-writer-collapses`. CI leaves it out, since it overloads its cluster.
