# `recover` with no voter's table loses every group (partly open)

## How it showed

Found by an independent audit of the documents. A worker that starts again with `--new` after such a recovery never gets the chunks that its group had yet to deal.

## Cause

A group's progress is only in the log, so the worker founds the group anew.

## Fix

A worker that is to found a group of new chunks first looks whether `recover` has adopted chunks of its run. If so, a lost group may have had them yet to deal, so the group begins with the first of them, marked `redelivered` (crates/groups/src/joining.rs). The command and Python say so.

Still open: the run had no chunk to adopt, and gets some after the recovery but before the worker starts again. Nothing tells that group from one that never existed, since a reader's key leaves no trace on the servers' disks. To deal those too would end `--new` for every run of a cluster that was ever recovered, and so would a refusal.
The command and Python warn that such a group passes over chunks, and Rust has `Worker::warning`. A real fix needs each founding noted on the servers' disks.

## Cost

A group that is really new gets the adopted chunks of its run too. In a recovered cluster, founding a group with `--new` reads the run's feed.

## Test

`scripts/repro/recover-loses-a-group` and `scripts/repro/lost-group-is-skipped-in-silence`. `scripts/repro/recover-loses-a-waiting-group` is expected to fail.
