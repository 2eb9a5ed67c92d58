# A buffered writer in a minority handed its frames back as `busy`

Found by `scripts/outside-check/run series`, whose rule `D31 minority-says-so` failed: 630 of 854 frames that were put and handed back within a clean cut said `busy`, not `no-majority`.
None was acknowledged, and all came back with their bytes. The harm is that the message blames overload.

With an idle cluster, a timeout of 5 s, and a put every 20 ms from well after the cut, 93 of 100 frames of a series said so, and 89 of 100 of the ordinary Python writer's.
A plain `put` says `no-majority`.

## The cause

Both writers try again until their timeout, in `call_patiently` and `Files::put_until`, and return the last try's error. No call said `no-majority` before `NEW_CALL_GRACE`, which is 400 ms.
The last try usually has less time than that, so it runs out, which is `busy`.

## Fix

The grace ends with the call's own time. A series' chain no longer passes a refusal that comes at the end of one pack's time on to younger packs.
The same trial then gave 2 and 1 of 100, and `busy` for a lone frame, on a heavily loaded host.

The first guess, that the client's own stall excuses the voters, was wrong. A trace showed that the sender sheds a queued write 2 to 7 ms before its deadline, which for a short try is still within the grace.
That was the cause of all 8 such answers in one run of 100 frames. A shed write now has no grace.

There was a second cause. The pause between two tries can outlast the time that is left, and a call with no time says `busy` before it reaches the core.
A writer that was stopped for 3 s showed it: of 100 frames, 17 said `busy`. Another 10, which had waited behind a pack with the same frame, said `unavailable`.
Both writers now give the last refusal if the pause has used up their time, and a pack whose time ran out while it waited shares the error of the one before it.

A `put` that found the client's memory full for its whole timeout said `busy`, also in a minority. Such a wait now ends with the error that the voters give cause for.
`a_write_that_waits_for_memory_in_a_minority_says_no_majority` in crates/client shows it.

The series' writer had a wait of its own for room, which always said `busy`. It now asks whether the majority is lost, which can take 100 ms more.
`a_writer_whose_buffer_stays_full_in_a_minority_says_no_majority` in crates/cli/tests/end_to_end/series.rs shows it.

## Test

`a_write_with_a_short_timeout_says_no_majority_once_that_is_lost` in crates/client, and `test_frames_that_run_out_of_time_in_a_minority_say_no_majority` and
`test_a_writer_in_a_minority_says_so_though_it_is_paused_beyond_its_timeout` in Python. Both demand it of every frame.
