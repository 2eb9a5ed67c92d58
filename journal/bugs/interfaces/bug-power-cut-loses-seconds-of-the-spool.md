# A power cut lost seconds of the spool

Found by an independent test of the receiver.

## How it showed

At 2,000 images of 8 kB a second, a cut after 8 s lost the last 5 s. Each lost image left a damaged file, for which every later receiver exited 4.

## Cause

Files were synced one after another, which is one flush of the disk for each.

## Fix

Up to 128 threads sync a batch at once, so they share commits and flushes. A damaged file is reported once and renamed, and an empty one is removed.

`syncfs` would also wait for other programs' writes, and does nothing on FUSE. Segments would change the format. Neither was tried.

`python/bench/spool_power_cut.py` cut ext4 on a loop device, on four cores of a busy virtual machine, with a development build. In five cuts the oldest lost image was 5 to 15 ms old. Before the fix it was 3.7 s, in each of two.

## Cost

A thread is started for most spooled messages.

## Test

`test_spooled_messages_share_the_wait_for_the_disk` in python/tests/test_receiver_losses.py, and `a_torn_message_is_never_sent_and_troubles_one_receiver_only`.
