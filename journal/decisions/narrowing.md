# Narrowing against always six wide

Six candidates take twice the server ingress of three. Where servers' ports are the bottleneck that halves the
ceiling, whatever the protocol. So a writer that sees loaded ports sends to a pre-joined half of the group, and gives up
its spares. Is that worth it when servers fail?

Both sides remain, as `--transport multicast` and `--transport wide`. These runs are of `420a8eb`, as
[trade-offs.md](trade-offs.md) describes. Each cell has two seeds. *Freezes* stop three of the 48 servers for 1 s in
every 2, from 5 s on. *At 70 MB/s* is 140 chunks a second, which six wide can carry.

| Workload | Figure | Narrowing | Always wide | Share narrowed |
|---|---|---|---|---|
| collapse | MB/s | 173, 174 | 87, 88 | 0.93 |
| collapse, with freezes | MB/s | 145, 147 | 87, 88 | 0.87 |
| | p99, ms | 2,028, 1,921 | 2,477, 2,538 | |
| collapse at 70 MB/s | p99, ms | 347, 333 | 639, 604 | 0.6 |
| the same, with freezes | p99, ms | 439, 393 | 724, 676 | 0.6 |
| full uplinks | MB/s | 104, 104 | 58, 59 | 0.81 |
| first-light, flat out | MB/s | 349, 352 | 219, 219 | 0.93 |
| writer-bound | MB/s | 226, 228 | 212, 215 | 0.42 |
| first-light | p99, ms | 130, 144 | 117, 134 | 0.05 |
| slow-receiver | MB/s | 119, 119 | 119, 119 | 0 |
| larkspur | p99, ms | 30.3, 31.9 | 29.4, 30.3 | 0 |
| larkspur, flat out | GB/s | 63.0, 62.7 | 62.7, 62.3 | 0 |
| larkspur-failures | p99, ms | 30.4, 32.7 | 30.2, 31.0 | 0 |

**Narrowing stays.** It doubles goodput on full ports, and at Larkspur it does not engage.

Its price is real: freezes cost a narrowed cluster 16% of its goodput, and a wide one nothing. We added the runs with
freezes expecting wide to win their tail, at least at a load that it can carry. It did not, as sharing each port with twice
the traffic delays a write more than starting again does. Wide is ahead only on lightly loaded networks, by
about as much as the seeds differ.

## Three with no spare, against a width of four

The problem was the price above. On `collapse-with-freezes.toml`, the frozen ports are 3.1% of the capacity, but goodput fell by 17%. The aim was
under 5%, with 95% of `fanout` when nothing fails. A width of four keeps one spare. We built it with three overlapping fours for each group
(commit `a585033`, which the next removes). These are simulator runs on seeds 1 to 3, or 1 and 2.

| | Three, before | **Three, now** | Four | Six (`wide`) |
|---|---|---|---|---|
| collapse, MB/s (`fanout`: 181 to 183) | 176 to 177 | **181 to 182** | 133 | 89 to 90, before |
| With freezes, MB/s | 146 to 148 | **175 to 176** | 138 | 89 to 90 |
| What the freezes cost | 17% | **2.9 to 3.4%** | nothing | nothing |
| p99 with freezes, ms | 1,869 to 2,084 | 1,309 to 1,812 | 1,554 to 1,593 | 2,491 to 2,573 |
| Writer bytes per byte, calm and with freezes | 1.01, 1.06 | 1.07, **1.74** | 1.02, 1.29 | 1.01, 1.02 |
| With freezes at 120 MB/s: p50 and p99, ms | | 196 to 204, 550 to 724 | 272 to 281, **415 to 463** | |
| slow-receiver with four writers, MB/s | | 184 to 186 | 121 | |

**Three stays.** A spare takes a quarter of the ports all the time, to save 3% now and then. Four wins only the tail at a load that both can carry. It seems
to gain from freezes because a four that lacks a member may be given up for three unicasts.

### What made three cheap

We had blamed the missing spare, but most of the cost came from what writers did after a freeze. Each row has one to three seeds, and the first three rows add up.

| Step | MB/s with freezes | Kept |
|---|---|---|
| Before | 147 | |
| Start again to another half. Each of 64 writers had found the frozen server by itself, and then sent that write six wide. | 156 | yes |
| Never start again, and add a unicast instead | 162 | once an eighth is sent, if the writer's link has room |
| Three times as many groups, with the second row | 158 | no |
| Distrust the first report of a server that has woken. Traces showed 40 writers piling onto its idle port. | 160 | no |
| Move a write whose first answers show a crowd | 161 | no |
| Send every such second try by unicast | 168 | no: 1.6 writer bytes per byte with no fault |
| Probe the candidates before choosing (`sender/survey.rs`) | 164 to 166 | yes |
| And use unicast when three ports are much idler than the best half | 175 | yes |
| Drop a silent member once it is replaced | 3 less before the probes, and 0.2% more after them | yes |

The probes are sent only when the ports are crowded and a transfer lasts fifty times as long as asking does. In the transport's own tests the freezes cost 3.4% on average
over 20 seeds, and 4.0% at worst.

**The price is writer bytes**, spent only while the writer's link has room. They rise to 1.7 per byte under freezes. They also rise to 1.6 at 1% random loss, because a lost probe
looks like a missing server, to 1.3 on full-uplink.toml, and to 1.4 on collapse with no link rates configured.

**`fanout` does not probe, and would gain if it did.** We tried it: 189 MB/s on collapse.toml, and 48.4 against 45.0 behind full uplinks in the transport's tests. The default transport
then has 96% of it on average, but just under 95% on one seed in twenty of each test. We left `fanout` as it was, so the 100% above is against a baseline that can be
improved by 4 to 8%. A cluster without multicast forgoes that gain.

With real processes on a busy machine, in shortened runs on multicast and tmpfs, flat-out.toml gave 2,323 and 2,370 MB/s by default and 1,580 and 1,785 with `wide`.
peak-with-faults.toml gave 2,278 and 2,801 against 2,002 and 2,414.

## One slow port of six

With four writers on slow-receiver.toml, the fault took the simulator from 237 to 118.4 MB/s, exactly one port's worth. We took
it that one half was left. In fact six servers have three groups, but one server was in every half that avoided the slow one.
Five ports allow 83% of the calm figure (arithmetic). So a writer may now narrow to a half with one slow port, and send the third
copy to a stand-in by unicast.

| Four writers | MB/s | What else |
|---|---|---|
| Avoid such halves | 118.4 | `fanout` gets 129.6 |
| Stand-in, with the slow server left out of the offers | 173 to 181 | writes of up to 3.7 s, probably as writers forgot that it was slow |
| The slow server stays in the offers, outside the pace set | 183, 185 | with four slow links, collapse.toml lost 1 to 3% and writer-bound.toml up to 4%; the first-light test sent too many bytes |
| Only if a single other half is left | 118.4 | never engaged, which showed our mistake |
| **Only if one server is in every other half** | 185, 183, 186 | those two workloads as before, to the digit |

Two writers went from 118 to 156 to 158 MB/s, and eight from 120 to 125 to about 190. A stand-in must beat the other halves by a margin:
with four writers, 0.5 gave 180 and 170 where 0.25 gave 185 and 183, and at 1 one seed never used it.

The price is 1.4 to 1.6 writer bytes per byte while the fault lasts, and less even waits: with four writers the median fell from 1,079 ms
to about 650, but the longest rose from 1,081 to 1,190 to 1,430, and one seed of three lost 3 frames where it had lost none. After later changes to rate control, another lost 1.

## The rules in detail, as of 0.3.0

A data packet carries how late its writer let it go, and the kernel says how long it lay in the socket.
Both are taken off its delay, which leaves the network's queues.

Writers narrow for a shortage of processor time as they do for a full port:

| Who is short | Narrowing begins when |
|---|---|
| A server's socket | data waits there for over 500 µs, half of the time |
| A server's event loop | receiving takes 60% of it |
| A server's machine | 60% of its cores are busy, and receiving takes a fifth of a thread |
| A server's credit | 12 ms of its data no longer fit in three quarters of its socket, and receiving takes a fifth of a thread |
| The writer's event loop | statuses take 60% of it, or a fifth if its lanes or its machine's cores are busy 60% of the time |
