# A starved receiver fell behind with its spool beside other work

CI found it. `test_a_receiver_that_is_short_of_processor_time_does_not_fall_behind_with_its_spool` measured 1.4 to 1.7 s in 3 of 5 runs of the whole Python stage. It allows 1 s, and alone sees 0.1 to 0.2 s.

**What is known.** Beside other tests of the receiver and of S3, the delay grows steadily through the test's 2 s. So a thread with a 31st of a core then cannot keep up with 20 MB/s.
Dearer page faults on a virtual machine may explain that. It was not proved, nor whether earlier commits do the same.

**Wrong guesses.** A slow disk: the test failed with its spool in memory too, so that change was undone. Five more busy processes on its core, a debug build and 32 visible cores each changed nothing.

**Fix.** No program keeps up on processor time that it is not given, so the unit reserves some, and the receiver says when it is behind.
The unit has `Nice=-15`, which gives each thread about half of a core beside 30 busy processes, and the greatest weights for processor and disk.
A weight counts only among the units of one slice, and systemd gives a template's instances a slice of their own, so the unit also has `Slice=-.slice`.

`lag_milliseconds` counts from when the socket was last found empty, and not from when a message was read. A receiver that is not run reads late, and would otherwise see no lag at all.

**Test.** `test_a_receiver_with_its_units_priority_does_not_fall_behind_on_a_busy_core` has the old test's load and limit, takes the priority from the unit, and may not fail.
The weights are not tested, since no test runs systemd. `test_the_lag_shows_how_long_messages_waited_in_the_socket` freezes a receiver.
`test_the_spool_does_not_wait_for_the_threads_that_hash` still guards [the earlier fix](bug-starved-receiver-spools-late.md).
