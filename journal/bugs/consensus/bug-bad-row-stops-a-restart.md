# One bad row in one voter's table stopped all writes after a power cut

## How it showed

Seven real servers lost power, and a random byte was flipped in the tables of two voters. In one of the first two runs no write was taken in 40 s, and `status` waited for a server that ran.

## Cause

Only a folder that failed to *open* counted as damaged. This one opened, and its voter stopped on the bad row while it replayed its log, before it had answered anybody. It did so every second, so it counted as silent.

## Fix

In a0e647d1, the server of a voter that has stopped looks for the marker that rot leaves beside the table, and then reports the folder as damaged. One I/O error leaves no marker, so a passing fault spends none of the two bad disks.
Such a folder may open again after it was called empty. The model now has that step.

Keeping the log running without its table would keep its vote too. That was not built: it needs a second mode in every part of the voter.

The same runs showed a lesser fault. A folder with a damaged `seat` file was never set aside, since nobody could tell which seat it held, and `doctor` failed for ever. It now goes once the map gives its server no seat.

## Test

`after_a_power_cut_one_bad_row_that_the_log_needs_takes_no_operator` and `a_folder_whose_seat_cannot_be_read_is_set_aside_once_the_seat_is_replaced`. Both failed first.
