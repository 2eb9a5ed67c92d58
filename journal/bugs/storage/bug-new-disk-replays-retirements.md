# A new disk replayed every retirement before its server freed anything

## How it showed

A server's old disk has carried out 1,000 retirements. Beside a new disk, the server looked at all 1,000 again before it freed a run that had just been retired. The delay was not timed on real disks.

## Cause

A server had one place in the log's retirements, that of the disk furthest behind. A disk's place could not pass the end of its archive, and a new disk's archive is empty.

## Fix

How far a disk has carried retirements out, and how many it has archived, are now two numbers. A disk that has never had a copy does not hold back the first. What an archive lacks is fetched
a page at a time while the log has nothing new, and only archived. That also replaces the special case for a disk that was too full to archive a page.

A server whose disks are all new still starts from the first retirement, since it does not know how many there are.

## Cost

An idle server fills an archive with at least 48 retirements in each tick of 250 ms; not measured. Until then it knows fewer of them in a `recover`. No format changed: the file had both numbers.

## Test

`a_new_disk_does_not_keep_the_others_from_freeing_a_run` in `crates/server/src/core/tests.rs`.
