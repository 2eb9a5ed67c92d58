# A receiver that was killed beside a hung disk kept its share of the frames

## How it showed

A receiver's spool was frozen. It was killed, and another was started with a spool on a sound disk. Of the two series that the detector took after that, every second message was lost: 62 of 124.

## Cause

SIGKILL does not end a thread that waits in a frozen file system or a drive's driver. Threads share one table of descriptors, so that thread kept the connection open, and the detector went on dealing messages to it.

## Fix

Once the socket's thread has started, the receiver goes on with a copy of the table. The connection is made later, so only that thread holds it, and it never touches the disk.

## Cost

It needs `close_range` of Linux 5.9, or else `unshare`, which containers forbid. At first only the former was tried, so the bug stayed on every older kernel. With neither, the receiver only warned, which an independent audit listed as a loss.
Now it forks a child for each connection, which shuts the socket down when the socket's thread dies. The last test of python/tests/test_receiver_host.py shows it.
The killed receiver's `--metrics` port stays taken until the disk answers, so give the next one another.

## Test

`scripts/repro/interfaces/killed-receiver-keeps-its-share`, and `test_no_thread_that_a_hung_disk_can_keep_alive_holds_the_connection` in `python/tests/test_receiver_faults.py`.
