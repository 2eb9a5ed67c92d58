# Open: a spool disk that hangs stops a receiver at the next series

## How it showed

While no file in the spool can be opened, no message of a new series reaches the cluster, although that is healthy. The receiver stops reading, which leaves only the detector's own buffer.

## Cause

The thread that reads the detector writes a series' note before its first message goes anywhere (`Tracker::begin`). [Bug 41](bug-41-unspooled-images.md) names other places that wait for the disk, which have no test.

## Fix

None was tried. The note could be written beside the first message, but a kill in between would then leave the series [with no verdict](bug-42-no-verdict-after-a-kill.md).

## Test

`test_a_spool_that_hangs_does_not_keep_a_new_series_from_the_cluster` in `python/tests/test_receiver_faults.py` is expected to fail. It passes if the disk does not hang.
