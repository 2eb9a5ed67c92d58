# `series put` of a large file over a slow link says `busy`

## How it showed

Found by an independent test of the clients. `series put` of a file that takes the link more than 10 s exits 6, "the cluster has more writes than it can take".

200 MB over 100 Mb/s, into an idle cluster.

## Cause

It reads up to `memory_bytes` (256 MiB to 2 GiB) ahead, and each pack's time starts when it is read (crates/cli/src/series.rs, crates/series/src/core/writer.rs).

## Fix

The command keeps no more frames under way than were stored in the last quarter of the timeout, and one pack (crates/cli/src/series/window.rs).

## Cost

It begins with one pack, and doubles that with each round trip.

## Test

`it_fills_a_link_of_any_rate_and_no_frame_waits_for_half_its_time`, and `scripts/repro/interfaces/series-put-of-a-large-file-says-busy`.
