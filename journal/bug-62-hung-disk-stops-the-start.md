# A disk that hung at the start kept the whole server down

## How it showed

`scripts/repro/hung-disk-stops-the-start`: with its second disk frozen, a server still took no writes after 100 s.

## Cause

The disks were opened in turn, with no limit, before anything else started.

## Fix

Each is opened on a thread of its own. Once another has opened, a disk that has not advanced for 60 s is left out like one that failed, and so is a voter on it. A large disk shows its progress
file by file, and is waited for.

A drive that does not even answer lookups of names, and a `voter_data` disk that hangs, can still hold up the start.

## Cost

Such a start takes 60 s. No format changed.

`scripts/repro/hung-voter-disk-stops-the-start` shows the latter, and is expected to fail. No fix was tried.

## Test

`a_disk_that_hangs_is_left_out_and_one_that_advances_is_waited_for`, and the script.
