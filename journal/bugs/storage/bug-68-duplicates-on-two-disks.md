# A chunk could stay on two disks of one server for good

## How it showed

`scripts/repro/storage/returning-disk-leaves-duplicates`: after a disk was away for one start, a tenth of the chunks kept a fourth copy.

## Cause

The copy was rebuilt on another disk of the same server. Listings merged the two, and the log knew of only one.

## Fix

A walk remembers the chunks that it meets on several disks. When the log has named one of those disks a holder, and the disk has noted that, the others free theirs. A returning disk always starts such a walk.
Duplicates from before this fix stay until their server next claims all its copies.

## Cost

One more job for each duplicate. No format changed.

## Test

`a_chunk_that_lies_on_two_disks_stays_only_on_the_one_that_notes_it`, and the script.

Reviewed independently, on real processes: with either of two copies rotten, with ten kills during the walk, and with either disk failing during it, every chunk ended with exactly three good copies.
