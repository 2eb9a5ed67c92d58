# Idle connections failed a disk until the next restart

## How it showed

`scripts/repro/security/strangers-use-up-descriptors`: with a limit of 4,096 files, connections with no key made the store refuse writes for good, and stopped the voter.

## Cause

The bounds on streams ignored the limit on open files. Every error but a full disk was final, and a copy that could not be opened was called damaged.

## Fix

A server sets 512 descriptors aside for each disk and for the voter, and gives each of its two ports half of the rest. Strangers get a quarter of a port's streams at most, and one key half.

`EMFILE`, `ENFILE` and `ENOMEM` are `Failure::Shortage`. The store closes its idle files, and the server runs the job again at the next tick. A write that gets `ENOMEM` is repeated. A failed sync of the
journal is still final, whatever the error.

## Cost

With a limit of 4,096 and one disk a port takes 1,536 streams. Nothing changes under the shipped unit. A voter that meets a shortage still stops, and is started again a second later. No format changed.

## Test

`a_shortage_of_descriptors_or_memory_is_neither_a_failed_disk_nor_a_damaged_copy`, `a_job_that_meets_a_shortage_waits_for_as_long_as_that_lasts`, and the script, which runs in CI.
