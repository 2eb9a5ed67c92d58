# With multicast lost, writers did not stay with unicast

## How it showed

`scripts/repro/transport/multicast-lost-under-load`: with all multicast dropped, most of 60,000 chunks were over 2 s late. With `--transport fanout` none was.

## Cause

Each write counted its own silent groups. So each tried two groups and waited out their silence, while it held a place in the window.

## Fix

The writer remembers it (`sender/fallback.rs`). When unicast carries a write whose group failed, and no group has carried one since that failure, new writes start by unicast. One a second tries
a group, and the first that a group carries alone ends the fallback. If groups lost only large packets (bug 75), only a write with pieces of that size ends it.

## Cost

A writer sends three copies for up to a second after multicast is back. A writer that seldom writes may do so for a second after one group failed for another reason. `fanout` does not pass through this.

## Test

`a_writer_stays_with_unicast_while_multicast_is_lost_and_then_goes_back` in `crates/transfer/tests/network/deafness.rs`.
