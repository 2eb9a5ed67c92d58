# `ls --missing` passes a file with a part that has no good copy

## How it showed

Found by an independent test of the command line. `ls --missing` passes a run in which the cluster knows that a file has no copy left of one part.

All three copies of one part rot, and `scrub` has told the log so: `status` counts it as lost.

## Cause

`has_copy` in crates/cli/src/lost_files.rs asks only whether some holder's disk is still in the cluster.

## Fix

It first asks the voters which copies under the run are known to be damaged, and counts none of those. That holds for small files too.

## Cost

A new request, and one more pass over the run's records on a voter.

## Test

`scripts/repro/interfaces/missing-passes-a-file-with-a-rotten-part`.
