# A retired series stopped the receiver for good

## How it showed

`scripts/repro/retired-series-wedges-receiver`. After a series was retired in mid-stream, nothing of the next was stored, and SIGTERM did not end the receiver.

## Cause

Refused messages kept their room in the spool. Once that was full they were tried for ever, and kept their room in memory.

## Fix

A refusal as retired is final. The message stays in the spool, since a detector may have used a retired series' IDs for new frames, but only until another message needs the room.
Then it is dropped, logged and counted. Its file is marked, so the next receiver knows this without the cluster. If the whole prefix is retired, nothing can be stored, so the receiver exits with an error.

## Cost

Messages of a retired series are lost once the spool is full. Spooled files may now be named `retired-*`; older receivers can read them.

## Test

`test_a_retired_series_leaves_memory_and_the_spool_to_the_next` and `test_it_leaves_the_detector_when_its_whole_run_is_retired` in python/tests/test_receiver_faults.py;
`the_next_receiver_knows_which_messages_were_retired`.
