# `recover` with no voter's table loses every group (open)

## How it showed

Found by an independent audit of the documents. A worker that starts again with `--new` after such a recovery never gets the chunks that its group had yet to deal.

## Cause

A group's progress is only in the log, so the worker founds the group anew.

## Fix

Open. No fix has been tried.

## Test

`scripts/repro/recover-loses-a-group` is expected to fail.
