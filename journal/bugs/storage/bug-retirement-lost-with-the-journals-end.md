# A retirement that was lost with the journal's end was never carried out

## How it showed

With the last pages zeroed after some retirements, their copies were back, and the disk still said that it had carried out that retirement. Their space was never freed.

## Cause

The count of retirements is in `standing`, and their effect is in the journal.

## Fix

`standing` also records the journal's length. If a page below that is lost, the count goes back to 0, and the server goes through all retirements again, as with a new disk.

## Cost

`standing` has version 2, with one more field. Version 1 is still read.

## Test

`retirements_that_were_lost_with_the_journals_end_are_asked_for_again`, `a_file_of_the_first_version_is_read`.
