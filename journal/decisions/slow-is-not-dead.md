# Slow is not dead

Real runs are single runs on a shared machine, at load averages of 25 to 60, unless they say otherwise. Simulated ones replay exactly.

## The loop

A voter that was 20 ms late looked dead. Each of its servers then opened a TLS stream to another voter and repeated all its claims, which made that
voter late too. A claim with no answer was repeated after 700 ms, and every server pinged for nearly each claim. Heartbeats shared a stream with entries. After
1.1 s with no timely word of a leader, clients said `no-majority`. Each step turned waiting into work. [We had moved that cliff before](scale.md) by stretching
timers with the size of the cluster. This time we removed the work.

| Waiting used to cause | Options | Chosen, and why |
|---|---|---|
| A handshake, to try another voter | longer timeouts; one spare stream; **a stream to every voter** | Longer timeouts give up the 30 ms in which a frozen voter is left. One spare fails when two voters freeze. With 600 servers, all five are 3,000 streams with a ping every 5 to 10 s. |
| Pings | **any answer is a sign of life,** and a ping goes only after an unusual gap | A busy voter sends outcomes all the time, so it draws only the heartbeat. |
| Repeated claims | a longer timer; acknowledgements on each hop; **the voter announces its losses** | The streams are reliable, and a voter can lose a command in only four ways: a new term, a broken stream to the leader, a dropped queue, and a snapshot. It counts them in its status. |
| Heartbeats behind entries | a small window for entries; **a second stream** | [A window had been tried](log-overload.md), and must follow the link's rate. TCP already does. |
| `no-majority` | a longer timeout; **dated proof** | See below. |

The options that lost were judged by argument, and were not built.

A timer that repeats things also hides bugs. Within minutes of removing it we found [a way to lose outcomes](../bugs/bugs-found.md) that it would have covered.

The second stream had a side effect. When its window is full, raft-rs takes each heartbeat reply as a reason to send one more append. That had been harmless
while replies queued behind the appends. Now it could overfill a slow link, so the leader skips it while appends are being acknowledged.

## Dated proof

The old rule counted the time since a voter last vouched for a leader. It had gathered three exceptions, each for a message that arrived late and restarted the
count. It also confused "no leader" with "no majority".

Now voters probe each other, and each pong says how old the voter's proof of a connected majority is. The client subtracts that from the time at which its own ping
left, and keeps the latest result from any voter. A late message carries an old date, so the exceptions went. `no-majority` means that this date is 1.7 s ago.
The price is that a new client in a minority is refused after 1.7 s, where it was 1.1 s. The slowest refusal in three outside scenarios took 1.76 s.

## Refusing in time on a busy host

Later, a starved writer [was refused after up to 2.3 s](../bugs/bugs-found.md#a-loaded-writer-in-a-minority-was-refused-after-up-to-23-s). The 2 s of the promise are shared
between the age of a healthy proof, the lateness that we allow the voters, and what is left for the writer's own host.

| Option | Healthy age | Voters may be late by | Left for the host | |
|---|---|---|---|---|
| As it was | 600 ms | 1,100 ms | 300 ms | |
| A shorter timeout | 600 ms | 800 ms | 600 ms | It trades one broken promise for the other, a false `no-majority`. |
| Every node pings each 100 ms | 300 ms | 1,100 ms | 600 ms | 600 servers would send 6,000 pings a second, and the promise does not concern them. |
| **A client pings each 100 ms while it writes** | 300 ms | 1,100 ms | 600 ms | Chosen. Larkspur's 64 writers send 480 more pings a second. |

The options that lost were judged by this arithmetic, and were not built.

A node that was frozen must ask before it concludes. The old rule gave it 800 ms after any stall of 300 ms, however long it had been asking before, so a writer that stalled
again and again never refused. Now it needs 600 ms of running time in all while the proof is overdue. A stall of up to 600 ms thus costs nothing unless it covers the deadline itself.

## Starved links

`log-starved.toml` in the simulator: 10,000 writes a second, and for ten seconds the voters' links carry 20 Mbit/s.

| | `no-majority` | Elections | Acknowledged a second while slow | Longest stall |
|---|---|---|---|---|
| Before | 327,507 | 4 | 0 to 973 | 7.2 s |
| With the changes above | 201,593 | 5 | 0 to 405 | 7.0 s |
| And the writers' window, seeds 1 to 4 | 0 | 0 | 2,515 to 4,260 | 0.2 s |

The middle row is the lesson. We expected the second stream to keep the leader, and it did nothing by itself. The writers' polls have the same priority
in the switch as the voters' streams, and we take it that they filled the queue in front of both streams. We did not run the window without these changes.
We had also planned to shrink claims in the log, and did not need to.

## Too few processors

`six-hundred.toml` on the relay and tmpfs, held to 8 cores that other work also used. It kills a rack, and then the leader.

| | Violations | Elections | Acknowledged of 200,000 | Over 2 s late | Longest stall |
|---|---|---|---|---|---|
| With all of the above | 112,365 | 1 | 90,784 | 190,905 | for good |
| The same again | 0 | 3 | 180,331 | 95,407 | 865 ms |
| With slack, later searches and priority | 0 | 1 | 200,000 | 1,428 | 185 ms |
| The same without permission to raise the priority | 0 | 1 | 169,660 | 194,668 | 477 ms |

We kept no logs of the first run, so its cause is not known. The kernel's statistics for the second showed that a voter's thread waited for a processor 85% of
the time, and the relay's threads as long. A fair scheduler gives the one thread that everything waits for the same share as each of 600 servers. Three things changed together:

- The voter's thread, its log writer and the relay ask for nice −10. That had been [tried before](scale.md) and had not helped, while writers still flooded.
- When heartbeats have been irregular, elections wait up to 600 ms longer. Our first version also stretched the age at which a voter stops vouching for its leader,
  and `a_voter_that_wakes_in_a_minority_vouches_for_no_leader` caught that.
- [Reads wait longer](reads-without-a-leader.md) before they ask all servers.

Failover did not suffer. With all of this, the longest stall in `leader-failure.toml` is 268 ms in the simulator, where it was 275, and 243 ms on the relay.

## What the claim path carries

On a quiet machine of 32 cores, on tmpfs, three runs each. The newer commit also has all the other work on overload.

| | fcad07b | 68e01d9 |
|---|---|---|
| `catch-up.toml` on multicast, no faults, 80,000 chunks a second for 6 s: frames lost | not run | 0, 0, 0 |
| The same: p99, ms | | 48, 54, 842 |
| `bench-log`, thousands of decisions a second | 137, 146, 149 | 131, 131, 145 |
| One write of 8 kB at a time, on the relay: median, ms | 2.19, 2.22, 2.71 | 2.54, 2.64, 2.66 |

So the log is no faster, and its one thread is still the limit. A lone write may have become 0.4 ms slower. The ranges overlap, but runs on the busy machine leaned
the same way. We counted about as many wake-ups for each write as before, and have not found a cause.

We looked again later, with `lone-write.toml`. The protocol is not the cause. In the simulator with free processors, a write takes 0.734 ms at fcad07b and 0.736 ms
at 23c7720, with 48 and 49 messages. On the relay its time goes to waking threads: about 110 to 130 wake-ups for each write in either version, which use 3 to 4 ms of processor
time. The voters and the relay's streams take over half of that. Two runs of each on a busy machine gave medians of 1.31 and 1.67 ms against 1.55 and 1.64, so one binary
varies by as much as the two differ. Profiles showed no function that had grown; the allocator changed in between, and costs about the same.

What can be removed is messages. Each of the three claims had a log entry of its own, although only the third decides anything. The first two now wait up to 1 ms for it, as those
of large chunks do. In the simulator a write then takes 30 messages for 50, and 1.41 ms for 1.46. On the busy machine the noise hid any gain in time.

## One of each

`wire` has one backoff with jitter, one estimator of timeouts (RFC 6298), one failure detector, and one table of timeouts with their reasons. The old estimator for pings followed
the slowest recent answer, and forgot more slowly than RFC 6298 does. We accepted more false alarms, because one now costs a ping.

The table at first left out the leader's timeouts for servers, seats and rebuilds, and some of the writer's. It now has every timeout that waits for a peer. Two things still have
code of their own. A transfer's repeats double the estimator's timeout for each question, as TCP does, without jitter: each transfer's timer starts at its own time. And a server's reports to
the log are repeated at a fixed pace, since they are heartbeats rather than retries.
