# `groups` shows returned work for a group that has finished

## How it showed

Found by an independent test of series. `groups` says for ever that work was left undone, if a worker started before its series.

The worker joins before the series is created. It gets every frame, acknowledges it and ends.

## Cause

It first joins the group of the run's chunks. When it is dealt series.json, it leaves that unacknowledged to move the next worker (crates/groups/src/worker.rs). Nothing ever takes that span, and `groups` lists the group as it is (crates/cli/src/groups.rs).

## Fix

[The group of chunks becomes the group of frames](bug-worker-is-told-it-was-dead-when-a-series-begins.md), so none is left behind. One that an earlier release left goes when the next worker joins.

## Test

`scripts/repro/interfaces/finished-group-shows-returned-work`.
