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
