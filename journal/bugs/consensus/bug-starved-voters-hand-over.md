# Equally starved voters handed the lead over

The mechanisms below have since been replaced by [one rule](../../decisions/racing-the-leader.md). The tests stay.

**How it showed.** On real processes, all five voters were stopped for about 160 ms in every 200, each at its own times. The lead changed twice in each of two runs of 50 s, and in neither run of 881a991.
No answer was wrong. Stalls of all voters at once, and equally slow links, did not show it.

**Cause.** It came with the fix for [a slow leader](bug-slow-leader-keeps-the-lead.md), which stays, since that bug lost frames. The followers' own stalls delay the leader's echoes, which it takes for a standing queue.
Two followers that happen to run together then pass all ten trials between two stalls, and blame the leader.

**First fix.** A voter that was polled 50 ms late ignored the leader's word of a delay for 200 ms, the time between two probes. A stall goes unnoticed unless a poll falls due in it, so a voter asks for one every 50 ms.
Over 24 seeds of each of ten patterns of stalls, from 50 ms in 60 to 120 ms in 400, regular and random, that took 56 elections to none, with 2 s in place of the 200 ms. With 200 ms, 12 seeds of each have none too, where they had 23.

The fix was first put aside because `the_questions_of_dozens_of_writers_do_not_crowd_out_their_writes` failed with it. That was [another bug](../transport/bug-slow-holders-are-sent-chunks-again.md), which any change of timing could bring out: of that workload's seeds 1 to 80, ten broke the test's limits without this fix, and three with it.

At first the word was ignored for 2 s, which was worse than the bug. Voters that stalled for 110 ms every 1.9 s then kept a leader behind 2 Mb/s, and writers dropped over 3,200 of 5,600 frames in the simulator. They now drop 0 to 41, and 0 to 3 before the fix.
On real processes, with stalls every second, the lead moved after 6 to 8 s with 1,050 of 4,000 writes late, and now within 2 s with under 25 (two runs each).

**What that left.** A slow leader kept the lead while most of its followers stalled twice a second or more, as they always ignored it, and over 2,000 frames were dropped.
A leader that was itself stopped for 280 ms in every 300 often kept the lead too. On real processes up to 60% of writes were then late.

**Second fix.** Each voter measures its stalls (`stalls.rs`), in place of ignoring the leader after one.

- An echo says how long its probe may have waited for the voter, and the prober adds its own stall. A trial that fails by less than that is repeated.
- At first that much was simply taken off the delay. It hid a queue of 200 ms behind stalls of 110, and the leader gave way only after 6 s. Now an echo that leaves the delay open keeps the one before.
- A leader that was stopped for 800 ms of the last 1.2 s, in three stops of 100 ms or more, says so. Followers that stalled a third as long blame it, and it hands over to one of a majority. One freeze is no pattern, and a busy thread has no such stops.
- A leader that stalls regularly sent every probe on waking, when its queue had drained. Those no longer count, and it probes again 150 ms later.
  With stalls of 110 ms in every 300, it then gave way on seven seeds of eight. Timing the stream of entries too made that eight, but was dropped: an overloaded leader reads that stream late. Halving the least delay of a standing queue changed no election, nor did a further probe after each unclear echo on the seed tried.
- A hand-over through the slow link took seconds, so the leader resigns after 200 ms of one. Its late entries then renewed its lease, and the election took 770 ms. Followers now drop them, and it took 170.

**Still open.** With those stalls, two seeds of eight still dropped 1,500 and 2,800 of 4,000 frames. In a run that we read, the lead had moved after 2 s, but beside four stalling servers and a slow one, of eight, writers then only kept pace.
They drop 270 with no slow link at all, and 420 with a slow follower.

**Cost.** An idle voter wakes at least 20 times a second, as heartbeats made it do already.

**Tests.** In lab/sim/tests/slow_voters.rs, `a_leader_keeps_the_lead_if_all_voters_are_as_starved` fails without either fix.
`a_leader_that_is_stopped_most_of_the_time_gives_way` fails without the second. `a_slow_leader_gives_way_although_its_followers_stall_again_and_again` is expected to fail.
