# Equally starved voters handed the lead over

**How it showed.** On real processes, all five voters were stopped for about 160 ms in every 200, each at its own times. The lead changed twice in each of two runs of 50 s, and in neither run of 881a991.
No answer was wrong. Stalls of all voters at once, and equally slow links, did not show it.

**Cause.** It came with the fix for [a slow leader](bug-slow-leader-keeps-the-lead.md), which stays, since that bug lost frames. The followers' own stalls delay the leader's echoes, which it takes for a standing queue.
Two followers that happen to run together then pass all ten trials between two stalls, and blame the leader.

**Fix.** A voter that is polled 50 ms late ignores the leader's word of a delay for 2 s. A stall goes unnoticed unless a poll falls due in it, so a voter asks for one every 50 ms.
Over 24 seeds of each of ten patterns of stalls, from 50 ms in 60 to 120 ms in 400, regular and random, that took 56 elections to none.

The fix was first put aside because `the_questions_of_dozens_of_writers_do_not_crowd_out_their_writes` failed with it. That was [another bug](bug-slow-holders-are-sent-chunks-again.md), which any change of timing could bring out: of that workload's seeds 1 to 80, ten broke the test's limits without this fix, and three with it.

**Cost.** A slow leader keeps the lead while most of its followers stall for 50 ms every 2 s. An idle voter wakes at least 20 times a second, as heartbeats made it do already.

**Test.** `a_leader_keeps_the_lead_if_all_voters_are_as_starved` in crates/sim/tests/slow_voters.rs fails without the fix.
