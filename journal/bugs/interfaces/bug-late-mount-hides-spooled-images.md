# A late mount hid spooled images

Found by an independent test of the receiver.

## How it showed

A receiver that started before its disk spooled beneath the mount point. After the mount, no receiver sent those messages.

## Cause

Missing folders were made, and files were opened by their paths alone.

## Fix

No spool is made beneath a bare mount point that `/etc/fstab` or a record of the last start names. The receiver connects only once the spool or the cluster answers. If a mount comes all the same, it reaches its files through the open folder and moves them onto the new disk.

## Cost

After a disk is removed for good, the record must be deleted, as the log says. A mount that is in no list, and comes after the receiver has ended, still hides the spool until it is unmounted.

## Test

`test_no_spool_is_made_where_its_disk_is_missing` and `test_a_spool_moves_onto_a_disk_that_is_mounted_over_it` in python/tests/test_receiver_host.py.
