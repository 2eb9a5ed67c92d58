# A leader whose checkpoints stalled kept the lead

## How it showed

In the voters' rig, the leader's table hung while its log was still written. After half a million records every server refused writes as `busy`, for good.

## Cause

The leader handed over only for a stalled write to its log, or with 1 GiB unsaved. Being overloaded stopped the log from growing long before that.

## Fix

Followers say how long their checkpoints take, if that is over 1.25 s. A leader whose checkpoint has been out for 5 s hands over to a voter that is at least four times as fast
(`voter/src/progress.rs`). If all are slow, the lead stays.

## Cost

One of the messages of [bug 52](bug-52-leader-loses-large-packets.md).

## Test

`a_leader_whose_checkpoints_stall_does_not_make_the_whole_cluster_busy`, `the_lead_stays_where_it_is_while_every_voters_checkpoints_stall`.
