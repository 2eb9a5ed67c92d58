# A spool disk that hung stopped a receiver

## How it showed

While no file in the spool could be opened, no message of a new series reached the cluster, although that was healthy. The receiver also stopped when its memory was full,
or many spooled messages were to be read or removed. It neither started nor ended beside such a disk, and with one that failed, a killed receiver's series got no verdict.

## Cause

Whichever thread needed the spool waited for it: the one that reads the detector, the one that gives verdicts, and those that talk to the cluster.

## Fix

Only the bounded threads of `crates/ingest/src/disk.rs` wait for the disk. A message that waits for the spool also waits for memory or the cluster, and goes on with whichever is first.
An acknowledged message gives up its memory without waiting for its file to go. A spool that is late or fails at the start is opened when it can be.

A series must still be noted before it is stored, or a kill leaves it [with no verdict](bug-42-no-verdict-after-a-kill.md). If the disk has not synced the note in 50 ms, the cluster takes it,
as a hidden chunk in the receiver's run. It also takes the notes of all open series once the disk fails or is silent for a second. The next receiver of that run inherits them, with any spool.
The timers only choose where a note goes: no message is stored without one.

What is already only on a hung disk waits for that disk: spooled messages, and the note of a series whose receiver is killed within about 2 s of the hang.

## Cost

The first messages of a series wait for two fsyncs, or for 50 ms and one small write. An open series costs an fsync each second. A note in the cluster is two small chunks, which stay until the run is retired.
A receiver that starts beside a running one may repeat its verdicts. Up to 16 acknowledged messages stay in memory, beyond its bound, while their writes hang.
A receiver whose spool never opened exits with 4. Goodput was not measured.

## Test

In `python/tests/test_receiver_faults.py`, `test_a_spool_that_hangs_does_not_keep_a_new_series_from_the_cluster` and the others that use its `disk`.

Three things could have failed them on a busy machine. A real sync could be late and pass for a fault, so the staged disk makes none. A limit of 5 s is now 60. That would pass a receiver that waits long for the disk
and then goes on, so `test_a_spool_that_hangs_delays_a_new_series_by_less_than_a_second` was added, and its like for a receiver's first series.
And one test stopped a receiver that had only a second for its last verdict, and now waits for that verdict first.
