# A large disk that was being searched was taken for hung

## How it showed

`scripts/repro/recovery/recover-drops-large-disks`: servers dropped all their disks but the quickest, and `recover` ended without those chunks.

## Cause

The search of all segment files is one job, and a job that was 60 s old counted as a hang.

## Fix

A job whose length grows with the disk marks each step. The next `Measure` then ends in `Done::Advancing`, which starts the 60 s anew. A disk is hung only if it neither finishes nor advances.
That a server with a missing disk has not reported is a fix of its own.

## Cost

A disk's space is not measured while such a job advances. No format changed.

## Test

`the_search_of_a_disk_shows_that_it_advances`, `a_disk_is_not_hung_while_its_long_job_advances`, and the script.
