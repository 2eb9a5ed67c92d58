# One writer's slow link put off the repairs of the others

**How it showed.** On heavy seed 12000580, a writer with a sound link waited 6 s for a chunk of 1.2 MB. Each keeper in turn lacked its last few pieces, answered every offer, and asked for nothing.

**Cause.** Offers overtake data, so a member waits before it takes an offer's word that the missing pieces are lost. It waited twice the longest delay that any data had lately had at its port.
Two other writers were behind links of 2 Mb/s, and their data came a second late. So every lost tail and every lost repair cost 2 s, although the queue was on the other writers' side.

**Fix.** That delay is now bounded by what this writer's own data shows: the delay of its latest packet, plus the time by which the awaited data is newer, plus the longest queue of a switch (`receiver/inbound.rs`).
The second term grows with each repair, so a queue that has really grown is not flooded.

**Cost.** If a queue grows by more than 200 ms at once, a member may ask for pieces that are still on their way.

**Test.** `a_queue_at_one_writers_link_does_not_put_off_the_repairs_of_another` in lab/sim/tests/slow_writers.rs: the longest wait falls from 5.8 s to under 0.7.
That seed's workload, with seeds 1 to 24, failed on three before, and on none with this fix.
