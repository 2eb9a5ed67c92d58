# `recover` with no voter's table lost every group

## How it showed

Found by an independent audit of the documents. A worker that starts again with `--new` after such a recovery never gets the chunks that its group had yet to deal.

## Cause

A group's progress is only in the log, so the worker founds the group anew.

## The first fix

A worker that is to found a group of new chunks first looks whether `recover` has adopted chunks of its run. If so, a lost group may have had them yet to deal, so the group begins with the first of them, marked `redelivered`. The command and Python say so.

That failed if the run had no chunk to adopt, and gets some after the recovery but before the worker starts again. Nothing tells that group from one that never existed, since a reader's key leaves no trace on the servers' disks. To deal those too would end `--new` for every run of a cluster that was ever recovered, and so would a refusal.
The command and Python warn that such a group passes over chunks, and Rust has `Worker::warning`. A real fix needs each founding noted on the servers' disks.

## Cost

A group that is really new gets the adopted chunks of its run too. In a recovered cluster, founding a group with `--new` reads the run's feed.

## The second fix

Each founding is now an entry of [the catalogue](../../decisions/catalogue.md), and a worker joins only once that is firm. The guess and its warnings are gone.

## Test

`scripts/repro/recovery/recover-loses-a-group` and `scripts/repro/recovery/recover-loses-a-waiting-group`.
