# A killed receiver lost the images of its last second

## How it showed

`scripts/repro/interfaces/receiver-forgets-unspooled-images`. With the cluster out of reach, all 30 images that came 0.4 to 0.7 s before a kill were lost.

## Cause

A message was spooled only after a second without an acknowledgement, and synced up to 2 s later. One that found the spool full was not offered again until its write failed.

## Fix

A message is spooled 50 ms after it came, by a task that does not wait for its write to be hashed. It is offered again while the spool is full. The spool is synced within 10 ms.
A kill now often falls in the writing of a file, so a file gets its name only when it is whole, and half a file does not stay behind as a damaged message.
ZeroMQ has no acknowledgements, so some window must remain. Killed in streams of 20 to 2,000 images a second, with a spool in memory, it lost none older than 55 ms.

The first version of this fix made a slow spool dangerous. Every message that waited 50 ms took a thread to write itself, until none was left to talk to the cluster. With the disk held up,
1,002 messages were still not stored two minutes after the cluster came back. Now 16 are written at once, and the others go on without the spool until their turn comes.
A disk that hangs for good [had to be dealt with too](bug-hung-spool-stops-a-receiver.md), as had [a busy host](bug-starved-receiver-spools-late.md).

## Cost

When the cluster takes over 50 ms for a write, as it does at full load, the stream is also hashed again, written to the local disk and synced.
On three cores, with a development build and everything in memory, goodput with a spool was 94% of that with none for 4 MB frames, and 81% for 16 kB frames
(medians of three runs of `python/bench/goodput.py`). A real disk and a release build were not measured.
`spool_bytes` is now often above zero in a healthy cluster. `spooled_total` keeps its meaning, so alert on that.

## Test

`test_a_message_is_spooled_long_before_a_second_and_only_for_its_owner` in python/tests/test_receiver_faults.py, whose limit is 0.4 s so that it holds on a loaded machine, and
`a_kill_in_mid_write_leaves_a_whole_message_or_none`. `test_a_spool_that_is_behind_does_not_keep_messages_from_the_cluster` fails with the first version. `python/bench/spool_power_cut.py` [cuts the power](bug-power-cut-loses-seconds-of-the-spool.md).

Reviewed independently: `test_two_receivers_share_a_series_and_keep_what_is_malformed` only waits for the detector's two handshakes before it sends, and asserts all that it did.

## Why a window stays

A PUSH socket forgets a message once TCP has it, and the kernel acknowledges it before the receiver has read it. So a kill loses what is in the socket, whatever the receiver does.
Spooling each message at once would shorten the window by 50 ms, and would not close it.
For what stays open, `test_what_is_in_a_killed_receivers_socket_is_stored` is expected to fail.
