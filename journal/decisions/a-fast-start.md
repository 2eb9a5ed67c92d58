# The national laboratory's slow start, and a slow port that nobody saw

All figures are simulated with the Zen 3's costs, one run each. The trials were [switches](../patches/fast-start-trials.patch) in a copy of c3218d3d.

## The problem

[The last measurement](../runs/after-the-worst-cases.md) lost 7 frames of the national laboratory, and frames in two of forty facility cases, and traced neither.
We printed each write's stages, each finding of the judge, and each writer's state every 10 ms. The simulator's own profile is flat, with no function over 6%, so it had no cheap speed-up.

## 1. A crowd that went six wide

A server's load is a mean over 100 ms, and writers narrowed only when it passed 0.6. That took 130 to 190 ms. Meanwhile each server had up to 90 transfers, and the fastest writer got 1 of its 19 GB/s.
Servers report their number of transfers at once, so writers now narrow above 12. The disk window was also a mean over 600 ms, most of which lay before the start. It now doubles with each round.

The trials are a quarter of the laboratory for 0.5 s: 24 servers and 62 writers, of which the fastest offers 16.5 of the 100 GB/s.

| Change, alone | GB/s in the first 0.1 s | p99; longest wait after that, ms |
|---|---|---|
| None | 30 | 120; 154 |
| New transfers narrow above 12 | 72 | 50; 68 |
| Those under way narrow too | 73 | 44; 61 |
| The same above 6 | 77 | 33; 83 |
| The disk window doubles | 22 | 101; 127 |
| A share is told only if it moves the end by a quarter of the transfer's age | 34 | 92; 125 |
| **All three, above 12** | **81** | **25; 31** |

The third change cut that writer's statuses for new shares from 3,441 to 990, and all of them by a fifth. The whole laboratory on seed 5041 then lost no frame.
It carried 260 and 404 GB/s in its first two tenths, against 91 and 170, and its p99 and longest wait were 151 and 347 ms, against 256 and 505. Its fastest writer had no backlog after 0.1 s.

**The price:** many slow writers can make such a crowd at ports that have room, and then go without spares. The laboratory narrows all transfers, where it narrowed 95%.

## 2. A port of 62 MB/s that reported 3,125

Cases 5051 and 5069 have no priority class, so offers wait in a slow port's queue with the data. `receiver/path.rs` took any offer that was later than the writer's round trip for a sign that a clock had moved.
But that is the round trip to the *usual* server. So the floors followed the queue, the port granted windows of 1 MB, and no judge found it slow. A floor now moves only once the excess has lasted a second.

| Frames lost; p99, ms | 5051 | 5069 |
|---|---|---|
| Before | 12; 366 | 15; 1,805 |
| The judge replaces a slow port's keeper whatever writes usually take | 12; 366 | 2; 650 |
| **The floors stay** | **0; 245** | **0; 325** |
| Both | the same | the same |

So the judge was left alone. With section 1 too, facility cases 5041 to 5080 all lose no frame. Their p99 is 1.4 floors at the median and 6.1 at the ninetieth percentile, against 1.8 and 6.2.
Congestion cases 5041 to 5080 get 93.4% on average and 86.3% at the tenth percentile, against 93.4% and 86.1%. Case 5048 fell from 77% to 66%, and moves between 68% and 98% with its seed and any change.

## 3. Four stragglers

| Where | Cause | Mend |
|---|---|---|
| Two servers of the laboratory held their claims for 0.28 s after the leader died | Their second voter was dead too. We infer that its timeout came from its only answer, which had waited behind hundreds of handshakes. A unit test shows 330 ms that way | A search waits for a spare stream no longer than for the one in use |
| With no multicast, seed 5042 lost one frame, after 1.8 s | The last member of a chain had timed out, so packets went one by one. Each was a repair for the first, which the second had passed on before and so dropped | A repair counts only against the window of the member that asked |
| `late_frames_of_a_retired_run…` fell to 39.4 MB/s of the 40 demanded | When a run was retired, writers opened a new window on top of the one that the disks still had | Such writes keep their places. Four seeds give 40.1 to 41.5, and two gave 40.4 and 40.9 before any change |
| `no_frame_is_lost_although_the_leader…` failed on seed 3 | Two keepers got nothing, and their 1.5 s began only when the third had finished | They begin when the data has left |

## With every change

This build also has the changes to chains, backlogs and spikes of delay that were made beside these. It lacks two later ones: giving up a chain with many repairs, and the search's wait with no leader.

| The whole laboratory | Frames lost | GB/s | Median; p99; longest wait, ms |
|---|---|---|---|
| Seed 5041, before | 7 | 428, catching up | 34; 256; 505 |
| Seed 5041 | 0 | 400 | 32; 130; 236 |
| Seed 5081, new | 0 | 399 | 28; 108; 241 |
| Seed 5082, new, with no multicast | 0 | 397 | 30; 113; 229 |

Of the new facility cases 5101 to 5120, **19 lose no frame.** Their p99 is 1.8 floors at the median and 7.7 at the ninetieth percentile.
Case 5120 loses 62 frames, and lost 65 before. All fall in its first 0.2 s, when 132 writers start on ports of unknown speed with a buffer of 0.12 s. It was not traced.

## What failed

Neighbours 1005, with its modest beamline as one host at 10 GB/s, ran for 1 s. **It still falls behind.** Its loop is full, and with 1.17 bytes sent a byte its link would be at 95%.

| Added to section 1 | Its GB/s |
|---|---|
| Before any change | 6.7 |
| Nothing | 6.8 |
| A full port tells every change only of shares under 300 MB/s | 8.0 |
| The last share told is kept for each writer, not each transfer (in place of the rule of age) | 6.7 |
| No share is told that is twice the writer's pace (likewise); with the last row too | 7.0; 7.2 |

The third row cost the cluster 1%, and was not run on the congestion cases, so it stays out.

After an outage, one or two writers stay at one open write for 4 s, since `writer_backoff.rs` raises a ceiling in proportion to itself. That is the tail of `the_backlog_of_an_outage…`.
Raising it as if it were eight writes gave 3.8 to 5.8 s on five slow seeds, against 5.2 to 6.4. So few chaotic runs prove nothing, and it stays out.

## Wrong guesses

- That statuses were the laboratory's limit. Its fastest writer keeps up once it starts level.
- That the judge was too patient with a slow port. It was told nothing true to judge by.

## What is left

- **Section 2 has a price.** If a writer's clock pauses for 80 to 300 ms, as when a virtual machine moves, every port takes that for a queue for a second. In four drawn cases the longest wait rose from 14 to 105 ms to 730 to 1,090.
- Of 5041 to 5080, the facility cases over four floors have p99s of 19 to 43 ms. In those that we traced, a median write takes 10 to 13 ms, of which the log takes 5 to 8, and the floor is 3 to 6.
- Behind two slow voters' links, 3 or 4 seeds in 100 lose a few frames, before these changes and after most of them. In one, two keepers had nothing for a second while three spares had every piece. A whole spare should be promoted sooner. This and the next were [mended later](../bugs/transport/bug-frames-are-late-behind-two-slow-links.md).
- One slow server's answers raise a writer's patience with all servers, to 850 ms in case 5069 before the mend.
- None of this was timed on real processes by itself.
