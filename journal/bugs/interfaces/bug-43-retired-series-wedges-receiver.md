# A retired series stopped the receiver for good

## How it showed

`scripts/repro/interfaces/retired-series-wedges-receiver`. After a series was retired in mid-stream, nothing of the next was stored, and SIGTERM did not end the receiver.

## Cause

Refused messages kept their room in the spool. Once that was full they were tried for ever, and kept their room in memory.

## Fix

The message is stored under `late-TIME/`, as after a seal, since a detector may have used a retired series' IDs for new frames. If the whole prefix is retired, it stays in the spool, and the receiver exits with an error.

The first fix kept such messages in the spool only until another needed the room, and then dropped them. An independent audit called that a loss. Files that it named `retired-*` are now sent like any other.

## Cost

Messages of a retired series take room in the cluster until their `late-TIME/` run is retired too.

## Test

`test_a_retired_series_leaves_memory_and_the_spool_to_the_next` and `test_it_leaves_the_detector_when_its_whole_run_is_retired` in python/tests/test_receiver_faults.py;
`a_message_that_an_earlier_release_has_marked_as_retired_is_sent`.
