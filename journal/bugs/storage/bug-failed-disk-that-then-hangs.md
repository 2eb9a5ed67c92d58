# A disk that failed and then hung held up its server's reads for ever

## How it showed

In a review, and then in the test below. It was not tried on real processes.

## Cause

A server goes on reading from a disk that it has dropped for a failure, but no longer watched that disk. If it then hung, every read or lookup that the other disks could not answer stayed open.
Each kept its share of the memory for reads, or one of the bounded places for lookups, until none was left for the sound disks.

## Fix

Such a disk is watched like the others. After 60 s with no answer its jobs fail, and it is asked no more.

## Cost

If it answers again later, it is not read until the server restarts. No format changed.

## Test

`a_failed_disk_that_then_hangs_holds_up_no_read_for_ever`.
