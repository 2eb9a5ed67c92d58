# A writer that was paused in a transfer then trickled for seconds

**How it showed.** Heavy seed 17000474 broke `majority-writes`. A writer was paused from 2.2 to 8.2 s, and settled nothing until 21.5 s, with the log and the servers sound. No chunk was lost and no answer was wrong.
One writer of 4 MB chunks, 2% loss and a pause of 6 s show it too: on 8 of seeds 1 to 16 a write took 11.6 to 17.1 s. So it did on 7 of them at 97fe7f1.

**Cause.** The servers forget a transfer after 3 s, so they asked for all of it again. The writer had put some of them out of the pace set by then. Frequent repairs go only to the member that asked.
A writer with 256 KiB unconfirmed holds its data back, and probes those who got its last burst. But it noted only members of the pace set as having got it. After a repair to another member it probed nobody,
and all its writes trickled until the next keepalive, twice a second. The round trip was not the cause: offers gave it as 0.4 ms after the pause.

**Fix.** The one member that a repair goes to is probed, whether it is paced or not. Those 16 seeds now take 9.1 s at most, the pause included, and seed 17000474 passes.

**Cost.** A probe to that member for each span of the writer's patience, while data is held back.

**Not changed.** The writer still believes that such a member has what it had before it forgot, so it sends the chunk again to each member singly. That is the likely reason for the 3 s that a write may take beyond the pause.

**Test.** `repairs_to_a_member_that_was_left_behind_do_not_hold_up_a_writer_after_its_pause` in lab/sim/tests/slow_writers.rs.
