# A voter whose disk hung kept its readers

## How it showed

Found by an independent test of the core. One voter's disk hangs while the cluster is only being read. Its clients must turn to the other four.

## Cause

Such a voter answers pings, and a client waited for its voter's reply without end. A voter sends its clients away only if it lags behind commits, and an idle log has none.

## Fix

A client moves to another voter when a request has had no answer for 1.5 s, and avoids the first for a minute (crates/links/src/attachment/long_waits.rs). The wait doubles with each move.
The voter does not send its clients away, since slow readers on all voters would then stop every write.

## Cost

When all voters are slow, a client asks a few of them the same. `status` does not show a hung disk that no commit needs.

## Test

`a_listing_leaves_voters_whose_disks_hang` in crates/client/tests/slow_link.rs, and `scripts/repro/consensus/hung-voter-keeps-its-readers`. `a_listing_ends_although_every_voter_is_slow_over_it` guards the other side.
