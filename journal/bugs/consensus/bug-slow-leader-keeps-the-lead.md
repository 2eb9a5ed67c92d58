# A leader behind a slow link kept the lead

The mechanisms below have since been replaced by [one rule](../../decisions/racing-the-leader.md). The tests stay.

**How it showed.** In the simulator, the leader and one other of eight servers fall from 100 Mb/s to 2 Mb/s for 5 s, behind 4 MiB of buffer. Eight writers offer 400 small chunks a second.
They dropped 242 to 1,594 of 2,400 frames from their full buffers, although at least three voters were sound. No chunk that was acknowledged was lost, and no answer was wrong.

**Causes.**

1. The leader [gave way](bug-52-leader-loses-large-packets.md) only if its entries were half a second late, and twice as late as its heartbeats. Here both wait 150 to 450 ms in one queue.
2. Followers lose touch with such a leader, so servers and writers move to the only voter that has a leader: the slow one. They stayed there after an election, as a slow voter is never silent.

**Fix.** Round trips alone cannot tell a slow port from equally slow links, where only the leader's has a queue. So a queue only starts the comparison of bug 52, which times padding between the followers.

- A leader whose last two probes to most voters each took 100 ms tells them so. It divides that delay by each 64 KiB of its own that is under way, which any leader would have to send.
- A follower that sends 64 KiB to another in a quarter of that time, in a series of ten trials that grow to that size, blames the leader. These trials follow each other at once.
- If a majority does, the leader hands over to one of them, since their own ports have just proved sound.
- A node whose last two pongs each took 100 ms pings one other voter every 400 ms, and moves to any that answers eight times as quickly (`links/src/attachment.rs`).

**Cost.** One more message between voters. While all voters are slow, each node sends up to 2.5 more pings a second, and followers time a little padding every 2 to 10 s.
A leader whose host alone is starved over two probes, 200 ms apart, may now hand over too, unless its [followers are as starved](bug-starved-voters-hand-over.md). One that is 110 ms from all the others hands over once, to voters that are close together.

**Second fix.** The blame, the hand-over and the resignation each crossed the slow link, which took half a second. The first seat then stood first, though it could be the other slow voter, and 474 frames were dropped.
Now followers tell each other of their blame. A majority of them drop their leases and stand, and one whose own trials have not passed is the last to stand after a resignation.

| Seeds 1 to 24 | Frames dropped | Seeds that drop any | Worst seed |
|---|---|---|---|
| 93d5ffc6 | 539 | 19 | 212 |
| Each follower stands as soon as it blames the leader | 70 | 9 | 33 |
| Only a majority stands (kept) | 47 | 11 | 10 |

The second row broke promises when three voters were slow. The two sound ones said that they had no leader, so writers turned to the slow leader and buried its proofs.

That can also happen by itself, since sound followers lose touch with a slow majority's leader. On one seed of `scripts/repro/consensus/no-majority-behind-slow-voters`, nodes turned to the slow leader 79 times within a second, and 58 writes were told `no-majority`.
Now, while answers are strained, a node stays with a prompt voter for up to 4 s before it turns to one that is eight times slower. `a_quick_voter_that_loses_touch_is_left_late_for_those_behind_long_queues` covers that.
Of seeds 1 to 48 with 64 writers, seed 45 still has such refusals, and was not traced. With this change the table's workload drops 68 frames, on 12 seeds.

**Left.** Most of the late writes that we read had a keeper behind a slow port. It answered at once, reported several times its true capacity and got no data, and the writer replaced it only after 2.8 s.

On real processes behind plain queues of 2 Mb/s, with no priority for heartbeats, the lead moved with or without this fix, and under 5 of 3,000 writes were late.

**Tests.** `three_sound_voters_lose_few_frames_although_the_leader_is_one_of_two_slow_ones` in lab/sim/tests/slow_voters.rs fails without the fix.
`the_lead_passes_over_a_second_slow_voter` fails without the second.
`a_voter_that_grows_slow_is_left_only_for_a_far_quicker_one` (crates/links) covers leaving a slow voter, and `a_leader_keeps_the_lead_if_all_voters_are_as_slow` guards the other side.
`no_frame_is_lost_although_the_leader_is_one_of_two_slow_ones` was expected to fail, and now passes on its 24 seeds. We did not trace which change of the transport did that, so the known issue stays.
