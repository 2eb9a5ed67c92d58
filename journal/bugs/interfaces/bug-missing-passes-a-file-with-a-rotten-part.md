# `ls --missing` passes a file with a part that has no good copy (open)

## How it showed

Found by an independent test of the command line. `ls --missing` passes a run in which the cluster knows that a file has no copy left of one part.

All three copies of one part rot, and `scrub` has told the log so: `status` counts it as lost.

## Cause, by reading

`has_copy` in crates/cli/src/lost_files.rs asks only whether some holder's disk is still in the cluster.

## Fix

Open. No fix has been tried.

## Test

`scripts/repro/missing-passes-a-file-with-a-rotten-part` is expected to fail.
