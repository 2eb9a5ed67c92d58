# Any local account could read the receiver's spool

## How it showed

Found by reading, beside the same fault in the servers' data folders. Spooled frames had mode 644, in folders of mode 755.

## Cause

Files and folders were made with the default mode.

## Fix

They are made with modes 600 and 700. A receiver also sets its own folder to 700 at its start, since an older version may have made it.

## Cost

Receivers that share a spool must run as one user.

## Test

`test_a_message_is_spooled_long_before_a_second_and_only_for_its_owner` in python/tests/test_receiver_faults.py.
