# Equally starved voters hand the lead over (open)

**How it showed.** On real processes, all five voters were stopped for about 160 ms in every 200, each at its own times. The lead changed twice in each of two runs of 50 s, and in neither run of 881a991.
No answer was wrong. Stalls of all voters at once, and equally slow links, did not show it.

**Cause.** It came with the fix for [a slow leader](bug-slow-leader-keeps-the-lead.md), which stays, since that bug lost frames. The followers' own stalls delay the leader's echoes, which it takes for a standing queue.
Two followers that happen to run together then pass all ten trials between two stalls, and blame the leader.

**Tried.** A voter that is polled 50 ms late ignores the leader's word of a delay for 2 s. That took the test's 16 seeds from 12 elections to 5, since a stall goes unnoticed unless a poll falls due in it.
Asking for a poll every 50 ms took them to none. But `the_questions_of_dozens_of_writers_do_not_crowd_out_their_writes` then left 651 writes unsettled, which was not traced, so neither change was kept.

**Test.** `a_leader_keeps_the_lead_if_all_voters_are_as_starved` in crates/sim/tests/slow_voters.rs is expected to fail.
