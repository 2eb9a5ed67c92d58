# Evicting a run from before an upgrade emptied its feed

Found by an independent test of the operator's procedures.

## How it showed

`ls` had 100 chunks. A follower got none, and a group dealt none and exited 0.

## Cause

Chunks from before the feed were found by a scan of the records, which an eviction removes.

## Fix

The scan names each evicted run in its turn. The follower reads that run's feed and its listing, and gives the difference, with the same cursors as before the eviction.
Nothing is recorded at the eviction, so this holds for runs that 0.2.0 evicted too.

Giving each entry of the archive a commit number was rejected. It repeats chunks, and a later retirement of an inner run would shift a group's positions.

In an upgraded or recovered cluster, a follower from the start now reads the feed of each evicted run twice, and holds a hash of each ID of one run.
It needs the archive unless the feed has as many IDs as that does.

## Test

`evicting_a_run_from_before_the_feed_changes_nothing_for_followers_and_groups`.
