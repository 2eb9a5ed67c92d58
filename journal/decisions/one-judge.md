# One cost, one judge, and turns

## The problem

[The clocked window](clocked-window.md) left the old routing and hedging in place. Twelve functions decided that a member was slow, with nine fields of state for each member. Servers were chosen by five costs in
three units. Waits reached 3.7 s on [the matrix](../runs/congestion-matrix.md), and 17 s with 128 writers behind a queue that counts packets. Freezes cost a full cluster 5.4 to 6.5%, where its test allows 5.

## The decision

[transfer.md](../../docs/internals/transfer.md) has the rules. These mechanisms went in f42c31fd:

| Gone | What does its work |
|---|---|
| The egress window, with its estimate of the writer's link | The servers' windows bound that queue. One stamp, the newest that any server has had, says what is still in it. |
| The retry budget | Each server's window of questions, and a patience that doubles when a write starts afresh. |
| Separate tests for deaf, throttled, ailing, starved and straggling members | One measure: the time for which a member answered and got nothing. Repairs of small transfers are now clocked, so it covers them. |
| Costs for groups, trios, disks, ports and keepers | One forecast in seconds. |
| The load probe's own rules for late answers | A late answer only raises the cost. |
| The controller's second estimate of standing delay, and random pauses | Nothing. No case was more than a point or two worse without them. |

## What each change gained

Simulator figures, of one to four seeds, each against the state just before it. *Crowd* is case 08 with 128 writers. *Freezes* is the goodput of `freezes_cost_a_narrowed_cluster…`, calm and frozen.

| Change | Case | Without | With |
|---|---|---|---|
| Asking first | 09 | 91% | 96% |
| | 14, longest wait | 4.5 s | 2.2 s |
| | Freezes, MB/s | 184, 169 | 192, 180 |
| Asking whenever ports are shared, and weighing load less | Freezes | 192, 180 | 192, 182 |
| Mending in place of starting afresh, and a window that reopens by time | Freezes | 192, 182 | 192, 184 |
| A higher accepted price for small windows | 04, longest wait | 4.3 s | 2.7 s |
| Six turns | Crowd | 76%, 15.5 s | 95%, 10.2 s |
| Turns also where writers pause long | 256 writers | 77% | 89% |
| Random gaps between repeated questions, and fewer turns for large windows | Crowd | 77%, 15.5 s | 92%, 9.6 s |
| Weighing a port's crowd four times | stress 05 | 65% | 71% |
| Avoiding a slow spare for a second | `one_slow_receiver…`, worst of eight seeds | 105 MB/s | 114 |
| Bursts of at least a sixteenth of a millisecond | 10 Gb/s, five busy servers | 87% | over 90% of `fanout` |

Pricing a writer's own queue against that writer alone mended seed 12000580, where a sound writer had waited 5 s.

## What failed

| Tried | Result |
|---|---|
| Turns on every full port, as in the prototype | Case 01 fell from 96% to 85%. A transfer holds its turn at one port while it waits at another. |
| No quick cut of a window that nobody uses | The matrix was as good, but packets overflowed on one of the 60 seeds of `a_port_that_overestimates…`. |
| Taking a turn away again | No better in the crowd, and case 01's longest wait rose from 2.0 to 2.3 s. |
| Choosing by the share that a port grants | Case 01 fell to 70%. Writers pile onto whichever port has the largest window. |
| Judging keepers by their shares | A port that is only shared was left out and overrun: 1,293 packets overflowed in `a_burst_at_204_receivers…`. |
| No excuse for jitter in a crowd, or at small windows | Case 08 gained, but 24 writers at 20% loss and 3 ms of jitter fell from 28 MB/s to 12 to 17. |
| One estimate of jitter for both of its uses | Stress case 01 fell from 64% to 21%. |
| A round trip that does not rise under loss | The same 24 writers fell to 11 MB/s. |
| Replacing a keeper when one spare seems far quicker | Spares seldom report, so a writer's own slow link made every keeper look slow. Three members must now agree. |

## Wrong guesses

- That oldest first would shorten the longest waits everywhere. Most of them came from ports behind one uplink, whose windows had drifted thirtyfold apart. The law multiplies, and so has no pull towards equal windows.
- That a slow port would price itself out. It looks idle because writers avoid it.

## What is left

- The crate has about 160 named constants, where the aim was 100. About a third bound queues and packets. The controller has a sixth, and the defences against an overloaded log another.
- In the crowd, 99% of the writes take under 5.5 s, but two that started afresh took 14 s. That was [mended later](../bugs/transport/bug-old-stamp-passes-for-a-queue.md).
- Three keepers that all crawl are left only after a second.
- The longest waits are 4.1 s in case 03, where they were 3.1, and 3.0 s in case 14. The aim is 2.5. Neither was traced.
- The failed variants were settings of a working copy, and have no commits.
- Hosts whose stalls no stamp shows still look like full ports, and make a writer narrow.

## The rules in detail, as of 0.3.0

The writer keeps three keepers that count. It promotes a spare, or else adds a unicast, for one that

- refuses, fails, or has lost the majority;
- is **silent**: asked three times (up to twelve, on a lossy path), for its patience and two of its own answer times, while some other server was heard;
- is **deaf**: it has answered, yet got none of the data, for 250 ms and 40% of the transfer's time, on a port with no crowd. That span grows up to 2 s if its answers are slower than they once were.
  A keeper is also deaf if it still lacks data after that span, although repairs to the group have come to three times the pieces sent. Storm control that lets a trickle through does that.
  For 2 s, growing to 8 s, its server is left out of groups and is the last choice for unicast;
- is **slow**: before the last piece, three other members report that they would be done in a quarter of its time, or allow a pace of which its full port carries under three quarters. Or its port has had under a quarter of another's capacity for as long as a stand-in would take, with more than that left. A full port's capacity counts there only up to the sum of its shares;
- is **late**: its full window has held back three members that are ahead, for its patience and two of its round trips (100 ms more, if others have filled its port). Or another keeper has finished this step, and this one has taken twice as long as that one
  and as writes usually do (four times, while receiving). Past one such hedge in ten writes, the allowance is eight times longer. It never has over 1.5 s without progress after the others.
  If all keepers wait for the log, they are late after 1.5 s and four times what writes usually take, provided that a hedge is left or a younger write has been decided.

While a whole write usually takes under 250 ms and a hedge is left, a keeper is also slow if it has a slow port that is full or would double the write's time. And it is late
once it alone has held the data back for twice a write's time. One that is alone in waiting for the log has 250 ms, and four times the usual wait, after the others.

A spare leaves the pace set if it is silent or late, or if its whole port is under three quarters of the keepers' pace. Where the keepers' trio has an address, a spare is late after one retry.

If a member is deaf and most of its group has stalled too, the write starts afresh by unicast. So do the other writes under way that have lost a window. A trial of a group fails in the same way.
A transfer that has sent under a quarter in a second starts afresh once, if three other servers report far quicker ports than any of its own.

After `Short`, it adds one keeper at a time from outside the placement. A write that makes no progress
for 5 s (30 s while a disk has it, doubled each time up to 240 s) starts afresh.
