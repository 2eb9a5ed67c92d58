# A writer took its own stalls for a queue at the voters, and lost frames

**How it showed.** A writer of 200 kB frames was stopped for 250 ms in every 700 ms, on a sound cluster 8 ms away. On real processes, 25 of 600 frames took over 2 s, where the slowest had taken 0.4 s before the fix for [bug 77](../consensus/bug-77-starved-host-says-no-majority.md).
In the simulator, with fsyncs of 15 ms and one stall of 200 ms a second, 459 of 1,120 did.

**Cause.** That fix holds a writer back while proofs of a majority come late. A proof that had waited for the stalled writer counted as late, so each stall halved the ceiling on its window, and repeated ones added pauses of up to 700 ms.
Unless writes take under 50 ms, the ceiling needs seconds to grow back.

**Fix.** The writer's latest stall is taken off a proof's age, and added to the time at which the next is due.

**Cost.** None known. No format changed.

**Test.** `a_writer_does_not_take_its_own_stalls_for_a_queue_at_the_voters` in lab/sim/tests/slow_voters.rs.
