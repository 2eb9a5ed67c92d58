# What 600 servers showed that the simulator did not

The simulator charges nothing for a handshake or a wake-up, and its faults hit small clusters. Every finding here is a recovery
step that is cheap at 24 servers and is a flood at 600. The figures are in [journal/runs/scale.md](../runs/scale.md).

## A cold start that never ended

On a starved machine 600 servers started in 3.6 s once, and not at all the next time. We lost the logs, so the causes come from reading: with no
leader every server redialled five voters each second and asked other servers for maps, and a voter read its streams in one line, heartbeats behind handshakes.

| Option | |
|---|---|
| Longer timers for all | Gives up the 20 ms in which a frozen voter is noticed. |
| A thread for handshakes | More threads on a machine that is short of time. |
| **Known streams first, strangers newest first; servers search more slowly in proportion to the cluster** | Chosen. Up to 64 servers, timers are as they were. |

The eight starts since took 2 to 4 s, on a machine that was mostly less loaded, so this is not a controlled comparison. Also, after a long election all servers took
the first voter to announce the leader. Their own now has 60 ms to catch up.

## Reads and probes with no leader

Each read asked all servers every 100 ms: 500 reads a second × 600 × 6 rounds is 1.8 million datagrams a second (arithmetic), just when the voters need quiet. We saw 1.9 million
drops in one run. A read now asks the groups that its ID ranks first, and a client sweeps the rest at 5,000 questions a second. The price: a copy that was rebuilt outside its groups is
found later, and under many such reads perhaps not before the timeout. Writers' probes have a budget too, and hellos no longer grow with the number of relays.

## What did not cure the collapse on one machine

`six-hundred.toml` at 3,000 writes a second with no faults, one run each on a busy machine:

| | Acknowledged a second | Dropped by the machine |
|---|---|---|
| Before the budgets | 48 | 1,906,899 |
| With them (two runs, the second shorter and with newer rate control) | 56, 204 | 681,050, 645,836 |
| And relay and voter threads at nice −15 | 329 | 633,011 |
| Or four open writes a writer while control packets take 20 ms longer than the path needs | 387 | 225,669 |

Neither of the last two was kept: both still collapse, and each has costs that we had not measured. We guessed that the reads' flood was the cause, and it was only a part.
Waits pass 400 ms in the first half second, before any flood, and we do not know why. Leads: first writes start two threads and a segment on every server; 20 ms of patience then makes
every server dial another voter; a roll call asks every 15 ms whatever the round trip; and streams share the relay's one lock with datagrams. At 1,000 a second, a third of the
processor time went to voters and their relayed streams, with 1.3 decisions a batch and, it seems, a ping for nearly each claim. The same load at 10,000 a second lost no frame on 192 machines.

## What moved it: servers that leave a slow voter too soon

One of those leads was right. The 20 ms in which a frozen voter is noticed suit 24 servers. At 600, one late moment makes a fifth of them start a TLS
handshake with the next voter, which then is late too. A server's patience and its pings now stretch with the size of the cluster, as its redials already did: ten
times at 600 servers, and not at all up to 64. The same load, shortened to 4 s, alternately on a busy machine:

| | Frames lost of 12,000 | p99, ms | Violations |
|---|---|---|---|
| Before | 7,189 / 6,313 / 4,108 | 2,983 / 2,946 / 2,676 | 4 / 3 / 0 |
| After | 0 / 0 / 0 | 18 / 30 / 92 | 0 |

It cost `larkspur-failures` nothing in the simulator (p99 32.4 ms both ways, longest wait 154 and 157 ms), because writers hedge round a frozen voter's servers.
It only moves the cliff: at 4,000 a second, at a load average of 100, both still collapsed.

A profile past the cliff (6,000 a second) shows what is left. Writers, servers and relay spend their time on control datagrams and on the lookups
that answer `Ask`, and voters have 2% of the machine. Every open write polls on timers of its own, so a backlog makes the traffic that prolongs it. The
next step is one budget for all of a writer's polls and roll calls, or a window of open writes that follows the rate of acknowledgements.

## Large reads hedged each other

In the read-back each of 32 clients had 64 reads of 4 MB open, nearly all at different holders. They shared the client's link, so each holder looked silent, and each read went to all three.

| 23,152 reads | Timed out at 10 s | p99 | Longest |
|---|---|---|---|
| Before | 148 | 8.7 s | |
| A window of 64 MiB, and patience that allows for what other holders owe | 0 | 3.7 s | 8.3 s |
| And streams kept open (below) | 0 | 2.7 s | 4.3 s |

Fewer reads in flight would have hidden it until a user did the same. The price is that a reader with a full window takes up to half a second to notice a frozen holder.

## A reader ran out of ports

A reader kept 256 idle streams, so with 600 servers most reads opened one. Through a relay all go to one address, and after 16,384 the machine had no port left until TIME-WAIT
ended. It keeps 2,048 now: one client's 19,441 small reads took 9 s, where they had taken over a minute and 183 had failed.

## Not done

Goodput at 192 machines is 72% of linear because writers narrow less there, and relays pay for each copy. We did not tune narrowing for it, as a switch does not have that cost.
A later run with `--transport wide` at each size, which takes narrowing out of the comparison, [gave 94%](../runs/scale.md#goodput-flat-out).
