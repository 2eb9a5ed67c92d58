# A `put` that met a conflict ended after its timeout

## How it showed

In the outside check's `starved`, 3 writes with a timeout of 5 s ended as `conflict` after 7.1 s. With 100 ms of delay on the path, every timeout from 1.1 to 1.4 s ended after 1.7 s.

## Cause

A conflict may only mean that the ID holds the manifest of the same bytes, so `put` then looks the file up. That lookup had a timeout of its own. So had the read with which `locate` tells a manifest
from a chunk of the same size.

## Fix

These calls about one chunk now share one timeout. Each part of a large file still has its own, as documented.

## Cost

A write whose time runs out between the conflict and the lookup is told `busy`, and learns of the conflict when it is retried.
If the stored chunk has a manifest's size, it must be read, and the write can be told `unavailable` instead, as any read is whose time runs out before a holder has accepted its stream.

## Test

`test_a_put_that_meets_a_conflict_and_a_locate_end_by_their_timeouts` in `python/tests/test_client.py`.

## Still open

A holder counts as running only once its handshake has ended (`is_only_slow` in `links/src/fetcher.rs`). Until then one at the end of a long path looks like a silent one, so a read whose time runs out is told `unavailable` where `busy` is true.
Since the fix, so can a `put` that conflicts with a chunk of 261 bytes. No fix was tried.

`a_read_whose_time_runs_out_during_the_holders_handshake_is_busy` in `crates/client/src/core/read.rs` is expected to fail. It shows the read, and not the `put`.
