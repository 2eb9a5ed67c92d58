# The test of a starved receiver also timed the disk

CI found it: `test_a_receiver_that_is_short_of_processor_time_does_not_fall_behind_with_its_spool` measured 1.4 s, where it allows 1 s and usually sees 0.1 s.

Its clock runs on while the spool waits for a sync, and the spool shared its disk with all other tests. Beside a `dd` that syncs, four runs took 0.10 to 0.44 s.
That is the likely cause, though no run by hand reached 1 s. It failed in 2 of 3 runs of the whole Python stage, and five more busy processes on its core changed nothing.

The spool is now in memory, as when [the bug](../interfaces/bug-starved-receiver-spools-late.md) was first measured. Beside the same `dd`, four runs took 0.10 to 0.12 s. The load and the limit are the same.
An independent review notes that it no longer notices slow syncs, and it was not run without the receiver's fix in this form.
