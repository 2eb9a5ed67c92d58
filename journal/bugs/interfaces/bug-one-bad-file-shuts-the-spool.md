# One bad file kept the whole spool shut

## How it showed

One note in the spool could not be read, or one message's size could not be learnt. Or a draft, or a file in the folder of another receiver that had ended, could not be renamed. No receiver then opened that spool: its other messages were never sent, and new ones waited only in memory.

## Cause

Opening the spool failed at its first error, and every later try met the same file.

## Fix

Such a note is reported and stays for the next receiver. Such a message is treated like any other that cannot be read. A file that cannot be renamed is read where it is.

## Cost

If the error was a passing one, that series' verdict waits for the next receiver, unless more of it comes. A note that cannot be moved may have its verdict repeated.

## Test

`test_one_file_that_cannot_be_read_does_not_keep_the_spool_shut` and `test_one_file_that_cannot_be_moved_does_not_keep_the_spool_shut` in `python/tests/test_receiver_faults.py`.
