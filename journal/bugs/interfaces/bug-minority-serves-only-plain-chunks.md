# A minority cannot read evicted runs, or many frames of a series (open)

## How it showed

Found by an independent audit of the documents. With no majority, an evicted run is `unavailable` although its archive is in reach. By reading, so is a series' frame beside its own holder, unless the description and every earlier pack of its block are in reach too.

## Cause

Only the voters tell a reader where a run's archive is. A frame's bytes are those of the first pack in its chain that has it.

## Fix

In part. A reader with no majority now asks each voter in reach for the archive in its own table, and reads that. It says `unavailable` where the index lacks the ID.

It stays open for a side with no voter. Servers have the signed evictions, but only as a list on disk, with no index by run. It also stays open for frames, for which no fix has been tried.

## Test

`scripts/repro/interfaces/minority-cannot-read-an-evicted-run` passes, and `minority-with-no-voter-cannot-read-an-evicted-run` beside it is expected to fail. Frames have no test.
