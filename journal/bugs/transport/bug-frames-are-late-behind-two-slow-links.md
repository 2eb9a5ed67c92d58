# A frame came late behind two slow links, on one seed in 25

**How it showed.** `no_frame_is_lost_although_the_leader_is_one_of_two_slow_ones` failed in CI. Two of eight servers' links fall to 2 Mb/s. The test runs 24 seeds and 2 to 4 in 100 lost a frame,
so each change of timing had a good chance of failing it. We printed every review of every write, and read the longest write of the worst seeds.

**Causes and fixes.**

1. A keeper that got little or nothing was waited for 1.5 s or more, while the chunk would have reached a stand-in in 12 ms. Each quicker rule rested on something that the fault had spoilt.
   The slow port often reported its old capacity, the usual time of a write had risen to a second, and the hedges were used up. Now a keeper that stays far behind a member with room is late after 250 ms,
   or 500 ms with no hedge left, if sending the write takes under 62 ms (`trailing_ends_at` in `sender/judge.rs`). Chains, and writers with a queue of their own, are left as they were.
2. The two slow servers' answers raised the writer's patience with all servers from 4 ms to 1,000. An answer of over 20 ms now stays out of the common estimate if three of the last five other servers
   answered eight times as fast (`sender/timing.rs`). It still counts for its own server.
3. Two slow holders are given up early, but the roll call picked them by comparing a *smoothed* round trip with the *latest* answers. Just after the fault the smoothed one is far lower, so neither counted
   as slow, and the write waited 2 s. It now also takes the holder's latest answer (`core/roll_call.rs`).

| Trial | Seeds | That lost a frame | Longest wait of a run: median; ninetieth percentile; most, ms |
|---|---|---|---|
| Before | 1 to 24 | 1 | 970; 1,328; 2,064 |
| 2 alone | 1 to 24 | 1 | 628; 1,276; 3,093 |
| 1 alone, only while hedges are left | 1 to 24 | 0 | 570; 969; 1,310 |
| The same | 25 to 104 | 1 | 602; 1,139; 2,751 |
| The same with 2 | 25 to 104 | 0 | 533; 960; 1,552 |
| 1 and 2 | 1001 to 1060 | 1 | 558; 1,033; 2,409 |
| **All three, on new seeds** | 2001 to 2100 | **0** | **543; 967; 1,335** |

A frame is lost at 2,000 ms. A hundred seeds cannot by themselves show a rate under 1%; the ground to expect one is that the tail has moved.

**What failed.** We first took the patience for the main cause, but alone it left the worst case worse. The first form of 1 obeyed the budget of hedges, and three of the four worst seeds had none left.
Making a server with one slow answer a last choice gained nothing (539; 969; 1,126 on seeds 1 to 24, against 529; 958; 983), and stays out.

**Cost.** A trailing keeper draws an extra copy beyond the budget of hedges, at most once in 500 ms of a write. Writers sent 1.20 bytes a byte in every trial. None of this was timed on real processes.

**Tests.** The one above, `two_slow_servers_do_not_raise_the_patience_with_all_but_a_slow_cluster_does` and `two_holders_that_have_only_just_slowed_are_given_up_as_soon`.

**Left.** Why a slowed port keeps reporting its old capacity was not traced. In one run, two sound keepers were found late at the log while the third still lacked data, which cost two needless copies.
