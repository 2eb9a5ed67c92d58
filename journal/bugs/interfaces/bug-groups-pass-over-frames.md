# A group of followers passed over frames, or could not be joined

| How it showed | Cause | Fix |
|---|---|---|
| One worker waited for a series. A second joined with `start="newest"` after the first five frames, and neither got them | A run's chunks and its frames are two groups in the log. The second worker founded the latter before the first had moved there | The log ignores `only_new` if the group of chunks exists |
| Junk under the name of a block's third pack cost all its frames, though `get` gave seven of eight | A worker asked for every slot of the block at once, and took the error for that of each pack | After that error it asks for each slot alone |
| A run with a file `series.pack.gz` was `unavailable` to workers for ever | `Series::open` took any ID with the packs' prefix as a sign of a lost description | The whole name must have a pack's shape |

## One worker took a whole pack

A worker guessed a pack's frames from the last packs that it read. After three packs of one frame, one that needed 0.5 s for each took 1,021 at once.
That is probably why 1,024 workers needed 65 s for 20,000 frames of 50 ms: each was dealt once, but one worker got 970.

Now the guess only says which packs to count, 64 at most. The cuts follow their indexes, and a pack that is not counted within 100 ms is taken to be full. That costs a lookup at each take, which was not timed.

## Tests

`test_a_slow_worker_takes_little_of_a_burst_that_follows_a_trickle`, `test_a_group_that_is_older_than_its_series_passes_over_no_frame`, `test_a_malformed_pack_takes_no_readable_frame_with_it` and `test_a_file_whose_name_begins_like_a_pack_is_dealt_as_a_file`.
