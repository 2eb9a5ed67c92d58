# Equally starved voters handed the lead over

**How it showed.** On real processes, all five voters were stopped for about 160 ms in every 200, each at its own times. The lead changed twice in each of two runs of 50 s, and in neither run of 881a991.
No answer was wrong. Stalls of all voters at once, and equally slow links, did not show it.

**Cause.** It came with the fix for [a slow leader](bug-slow-leader-keeps-the-lead.md), which stays, since that bug lost frames. The followers' own stalls delay the leader's echoes, which it takes for a standing queue.
Two followers that happen to run together then pass all ten trials between two stalls, and blame the leader.

**Fix.** A voter that is polled 50 ms late ignores the leader's word of a delay for 200 ms, the time between two probes. A stall goes unnoticed unless a poll falls due in it, so a voter asks for one every 50 ms.
Over 24 seeds of each of ten patterns of stalls, from 50 ms in 60 to 120 ms in 400, regular and random, that took 56 elections to none, with 2 s in place of the 200 ms. With 200 ms, 12 seeds of each have none too, where they had 23.

The fix was first put aside because `the_questions_of_dozens_of_writers_do_not_crowd_out_their_writes` failed with it. That was [another bug](../transport/bug-slow-holders-are-sent-chunks-again.md), which any change of timing could bring out: of that workload's seeds 1 to 80, ten broke the test's limits without this fix, and three with it.

At first the word was ignored for 2 s, which was worse than the bug. Voters that stalled for 110 ms every 1.9 s then kept a leader behind 2 Mb/s, and writers dropped over 3,200 of 5,600 frames in the simulator. They now drop 0 to 41, and 0 to 3 before the fix.
On real processes, with stalls every second, the lead moved after 6 to 8 s with 1,050 of 4,000 writes late, and now within 2 s with under 25 (two runs each).

**Still open.** A slow leader can keep the lead while most of its followers stall twice a second or more. With stalls of 110 ms every 500, over 2,000 frames were dropped on two seeds of four, and on one before the fix.
To ignore the word for only 100 ms still left one such seed, and let starved voters hold elections again.
On real processes, a leader that was itself stopped for 280 ms in every 300 often kept the lead too, beside followers that stalled once a second, and up to 60% of writes were late. So it did before the fix.
In the simulator it kept the lead in three runs of six with those stalls, and in four of six without. With them, half of the writes took over 150 to 360 ms, and up to 89 of 2,000 frames were dropped. Without them none was. No fix was tried.

**Cost.** An idle voter wakes at least 20 times a second, as heartbeats made it do already.

**Test.** `a_leader_keeps_the_lead_if_all_voters_are_as_starved` in lab/sim/tests/slow_voters.rs fails without the fix, and `a_slow_leader_gives_way_although_its_followers_stall_now_and_then` with the 2 s.
`a_slow_leader_gives_way_although_its_followers_stall_again_and_again` and `a_leader_that_is_stopped_most_of_the_time_gives_way` are expected to fail.
