# One failed read set a spooled message aside

## How it showed

The spool's disk failed for a moment while the cluster was away. When both were back, the receiver never sent its messages. At its end it called them damaged and advised removing them, although they were whole.

## Cause

Every error in reading a file counted as damage.

## Fix

Only a file that is gone or fails its checksum is set aside. Any other is read again each second. Neither its series' verdict nor `--series` waits for it, since the disk may never give it back.

## Cost

None.

## Test

`test_a_spooled_message_that_could_not_be_read_is_tried_again` in `python/tests/test_receiver_faults.py`.
