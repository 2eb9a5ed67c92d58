# Chunks under a name that `recover` had freed were deleted

## How it showed

`scripts/repro/recovery/freed-run-name-swallows-new-chunks`: after new keys and `recover`, acknowledged chunks under a formerly retired name could not be read.

## Cause

A store remembers a retired run until its next checkpoint, and frees every later copy under that name. A change of log did not end that, nor did it empty the server's queue of runs to hand over.

## Fix

Before a store saves a new incarnation, which every disk gets from a successor, it carries out its retirements to the end and checkpoints. The server takes no chunk until the identity is saved.
On a change of log the server drops the runs that it has not handed over, and waits for those that it has.

## Cost

One more checkpoint before such a disk is ready; not measured. That needs 16 MiB free, so on a file system that something else has filled, the disk waits for room. No format changed.

## Test

`a_retirement_frees_nothing_that_a_later_incarnation_stores`, `an_earlier_logs_retirement_is_not_handed_over_under_its_successor`, and the script.
