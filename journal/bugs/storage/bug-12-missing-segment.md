# A missing segment file was not reported

## How it showed

`scripts/repro/storage/missing-segment-goes-unreported`: `status` said `healthy` while over half of the chunks had two copies.

## Cause

The store kept the rows of a missing file for a read or the routine scrub to find, and told nobody.

## Fix

If the index names a copy in a file that is missing or too short, the disk registers with no incarnation. The log then stops counting all its copies in that same entry, and the server claims those that it has.
While it runs, the store looks at 64 files a second. One that has lost copies fails the disk.

## Cost

One lost file has the whole disk verified and claimed again, and some of its sound copies rebuilt meanwhile. That recurs at each start while a lost copy cannot be rebuilt or retired.
A running store needs six minutes to go round 5.8 TB, by arithmetic. No format changed.

## Test

`a_disk_that_starts_without_some_copies_gives_up_its_incarnation_until_they_are_freed`, `a_disk_that_loses_a_file_while_it_runs_fails_at_once`, and the script.
