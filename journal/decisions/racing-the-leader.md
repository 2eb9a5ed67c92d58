# One rule for slow leaders: a race

## The problem

With 30% of its packets dropped, a leader kept the lead for 5 s or more, and up to 15% of the frames were late (`scripts/repro/consensus/lossy-leader-keeps-the-lead`).
There were three detectors, each added for one bug: [a bulk stream that crawls beside a quick control stream](../bugs/consensus/bug-52-leader-loses-large-packets.md),
[two late probes in a row](../bugs/consensus/bug-slow-leader-keeps-the-lead.md), and [a leader that counts its own stalls](../bugs/consensus/bug-starved-voters-hand-over.md).
Random loss stalls both streams in fits, which fitted none. Two of the three also needed the leader's word, over the very link that was failing.

## Options

| | |
|---|---|
| A fourth detector | Not built. The next grey failure would need a fifth. |
| Hand over whenever commits are slow, and back off if that does not help | Not built. Equally slow or starved voters would hold elections just when they are weakest. |
| Watch the commit index | It fails where forwarded commands are stuck, since there is then nothing to commit. |
| **Followers time a commit's path, through the leader and through each other, at the same time** | Chosen: `voter/src/races.rs`. |

Two choices made the special cases unnecessary.

**The score is an age, not a round trip.** It is the mean age of the newest lap that has come back. Fits, standing queues, stuck streams and stalls all raise it, in proportion to how long a write would wait.
A follower's own stalls raise it on every path alike, so no voter has to measure its stalls. Round trips would let three starved followers that happen to run together look quick.

**A follower charges itself for the leader's load.** It times 32 KiB on each path, and adds the time for all that the leader sends during one such wait. So a leader that is slow because it leads keeps the lead,
be it on equally slow links or on a log that is at its limit.

Voters that each stop for 150 ms in 200 differ by up to 5.2 times in the worst phases (arithmetic), so the bar is six.

## What failed

| Tried | Result, on real processes with 30% lost |
|---|---|
| Each follower must find the leader late twice, 300 ms apart, with a mean age over 50 ms | The lead moved after 0.08 to 1.38 s in six runs. Streams stall one at a time, so a majority was slow to gather, and the 5 ms that sampling adds to every age hid much of the ratio. |
| All who blame stand as soon as they are a majority | One run of those split the vote, which cost 420 ms. |
| A follower times its padding on all paths at once | In the simulator they shared its link, and a leader at 2 Mb/s kept the lead on one seed of six. |

The simulator's model of TCP had shown neither of the first two: there the ordinary election timeout ended four runs of six within 0.2 s.
Now the gap between laps is taken off each age, a follower seconds another's blame after 100 ms, and only the one that has just spoken stands.

## Measured

Real processes shared a busy machine, so their times are rough.

| | Before | After |
|---|---|---|
| 30% of the leader's packets lost, real: it leads for | 0.15, 5.5 and 7.5 s | 0.05 to 0.47 s in ten runs |
| The longest wait, and late frames | 0.5 to 5.1 s; up to 14% | 0.05 to 0.89 s; none |
| The same in the simulator, ten seeds | | 0.07 to 0.45 s; waits of 0.13 to 0.54 s; none |
| Two leaders in turn and a follower drop large packets, real: the longest stall | 11.0 to 12.6 s | 0.9 to 2.8 s |
| The leader and the first seat fall to 2 Mb/s, 12 seeds: the lead moves after | | 0.08 to 0.67 s, with no frame lost |
| Elections among equally starved voters (16 seeds), or on equally slow links (6) | none | none |

Half of the real runs ended within 0.1 s, which is [the election timeout](quick-failover.md) and not the race. The runs of 3e015efd shared their cores with more other runs than the ten did.

The simulator's `lossy_link` had two faults of its own, which the first grey seeds showed. It drew a stream's whole stall at the first loss, so a stall went on for seconds after the link was mended.
And the checker took a lossy voter for merely slow, though TCP across it can be silent for longer than a majority's proof lasts.

## Cost

Each follower sends the leader about 20 small messages a second, and gets as many back. In a race it sends up to 100 a second to each voter, and up to 320 kB a second of padding to each follower.
The change removes two files and three kinds of message.

## What is left

- A leader's disk is no part of a commit, so stalled writes and checkpoints keep their own two rules.
- A leader behind a slow link can still keep the lead while its followers each stall for 110 ms in every 300, since they are then not six times as quick.
- With the former writer of `second-choked-leader-stalls-ten-seconds`, one long-lived Python client, the second leader gave way only after 5.4 s in one run of six on a busy machine. That was not traced.
- A lossy voter can stand and then fail to gather its votes. With the leader and one more voter losing half of their packets, one seed had no leader for 2.8 s.

[Followers that get no entries](followers-left-behind.md) came later, and so did the first forms of three tests.
