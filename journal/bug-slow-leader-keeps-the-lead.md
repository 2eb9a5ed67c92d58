# A leader behind a slow link keeps the lead (open)

**How it showed.** In the simulator, two of five voters fall from 100 Mb/s to 2 Mb/s for 5 s, behind 4 MiB of buffer. Eight writers offer 400 small chunks a second.
They drop up to 1,600 of 2,400 frames from their full buffers, although three voters are sound. No chunk that was acknowledged is lost, and no answer is wrong.

**Cause.** It depends on whether one of the two leads. With eight servers and seeds 1 to 6, so many frames were dropped:

| Slow | Multicast | `fanout` |
|---|---|---|
| the leader and a follower | 242 to 1,594 | 179 to 416 |
| two followers | 0 to 12 | 0 to 16 |
| two servers that do not vote | 10 to 34 | 0 |

Every claim crosses the leader's link, and then goes out to four followers. The leader [gives way](bug-52-leader-loses-large-packets.md) only if its entries are half a second late, and twice as late as its heartbeats.
Here both wait in one queue, and writers and servers hold back as it grows, so that is seldom seen.

**Tried.** No fix. Comparing round trips would not do: on equally slow links the leader's is the only one that queues, and the lead would go round for ever. Followers would have to time their paths at a smaller delay than now.

**Test.** `three_sound_voters_lose_few_frames_although_the_leader_is_one_of_two_slow_ones` in crates/sim/tests/slow_voters.rs, which CI expects to fail.
