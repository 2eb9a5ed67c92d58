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

## Test

`test_a_put_that_meets_a_conflict_and_a_locate_end_by_their_timeouts` in `python/tests/test_client.py`.

## A read whose time ran out during the holder's handshake

A holder counted as running only once its handshake had ended. Until then one at the end of a long path looked like a silent one, so a read whose time ran out was told `unavailable` in a sound cluster.
So was a `put` that conflicts with a chunk of 261 bytes, a manifest's size, since it must read that chunk.

Silence now counts only once the holder could have answered: after four of the round trips that the voter's pongs take, and 40 ms. A read that ends sooner, or before it has asked any holder, is `busy`.
Only a read's first fetch is excused, and only with a majority in reach. So a holder that refuses the stream or the chunk gives `unavailable` at once, and a silent one after that time.

**Cost.** A read that leaves silent holders less than that time is `busy` even if they are cut off, since nothing tells yet. A holder that is much farther away than the voter still looks cut off until its handshake ends.

**Tests.** In `crates/client/src/core/read.rs`, `a_read_whose_time_runs_out_during_the_holders_handshake_is_busy` and `no_timeout_makes_a_sound_holder_on_a_long_path_unavailable` fail without the fix.
`holders_that_are_cut_off_or_have_no_copy_are_unavailable_once_they_could_have_answered` guards the other side.

## Holders with no copy made a read `busy`

That test showed an older bug. Holders that have said that they have no copy are asked again and again. While such a question was on its way, they counted as running holders that were only slow, so the read was `busy` although no copy was in reach.
A holder whose last word was that it cannot serve the chunk now counts only while a reply is arriving, also in the read's next fetch. The cost: one that has got a copy since, and has sent nothing by the deadline, gives `unavailable`.

That test and `holders_that_have_no_copy_do_not_make_a_read_busy_while_they_are_asked_again` fail without the fix. `a_holder_that_had_no_copy_and_is_now_busy_makes_a_read_busy` guards the other side.
