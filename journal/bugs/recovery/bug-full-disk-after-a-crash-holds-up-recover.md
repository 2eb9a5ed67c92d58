# A full disk that had once crashed in a write could not register with a successor log

## How it showed

In a review, and then in the test below. It was not seen on real processes, where `recover` and all writes would have waited for room on that disk.

## Cause

A crash can leave a record that the journal does not name. It stays for as long as its segment. Before a disk saves a new incarnation it takes such records into its index, and those entries
were not allowed into the pages that [a full disk keeps for its session](../storage/bug-56-one-full-disk-stops-the-others.md).

## Fix

Until the first identity is saved, every entry may use those pages, since the session waits for all of them. The records of many segments share a page.

## Cost

Fewer of those 24 pages may be left for retirements. More records than they hold, several hundred, still need room on the disk. No format changed.

## Test

`a_full_disk_takes_a_new_incarnation_although_crashes_have_cut_writes_short`.
