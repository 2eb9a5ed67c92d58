# Followers missed the chunks that an eviction brought back

Found by an independent test of the operator's procedures.

## How it showed

After `recover` and `evict`, 60 chunks were listed and read. Followers and groups got 38 to 50.

## Cause

Only an inherited eviction was compared with the counts of the log.

## Fix

A follower that enters a successor makes the [search of evicted runs](bug-evicting-an-upgraded-run-empties-its-feed.md) for all of them.
For those under way, an eviction that may bring chunks back takes a number in the feed, and the run's groups deal their unordered positions again. A series is dealt again whole.
The log errs towards doing so: after a `recover`, an inner run that was evicted, or retired since the archive, is enough. Workers then join again for nothing.

## Test

`chunks_that_an_eviction_brings_back_are_followed_and_dealt`, and the model `no_id_that_has_a_copy_becomes_unreadable`.
