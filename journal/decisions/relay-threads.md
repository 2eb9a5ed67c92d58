# The relay: many threads, one model

**Problem.** The relay writes six copies of everything, so on one machine it could easily be what a benchmark measures.
The aim was 4 GB/s delivered, and deliveries within about 100 µs of the model's time.

## How to divide the work

| Option | Verdict |
|---|---|
| Relays that each carry some *groups* | A writer's link is split among models, and its packets lose their order. Not built. |
| Relays that each carry some *receivers* | Exact ports, but a multicast must be sent to each relay, which is the cost we study. Not built. |
| Relays that each carry some *senders* | Exact writer links, peaks and loss counts; a receiver's port must be divided. Used across machines. |
| One model under a lock, with threads that only copy | Everything exact. Used on one machine. |

The lock is cheap because the model is: 0.3 to 0.4 µs a delivery ([switch-model.md](switch-model.md)).

`examples/relay_speed` at 6c34b12, eight writers with six receivers each, one run each. The 32 cores were shared with
compilers (load 9 to 18) and the example's own 56 threads, so these are floors:

| Threads of each kind | Datagrams | Delivered | Host drops |
|---|---|---|---|
| 1 | 7 × 8,972 B | 2.9 GB/s | 3,234 |
| 8 | 7 × 8,972 B | 8.5 GB/s | 0 |
| 8 | 44 × 1,472 B | 13.6 GB/s | 0 |
| 8 | 1 × 200 B | 850,000 a second | 0 |

The row with one thread is no ceiling: the example does not resend, so its drops stall writers.

## Lateness is waking, not work

At 6c34b12 every delivery was handed to a sending thread, and a lone datagram was about 100 µs late. Each sleeping thread
on its way costs tens of microseconds on a virtual machine. Since aa5c65c, whoever has only a datagram or two for an idle
outlet sends them itself. Three alternating runs, four writers, load 22 to 26:

| | Always hand over | Send few at once |
|---|---|---|
| Median lateness, no delay set | 47, 119, 124 µs | 22, 21, 28 µs |
| Median lateness, 1 ms of delay | 248, 239, 254 µs | 134, 213, 220 µs |
| Delivered | 8.5, 15.7, 10.6 GB/s | 12.4, 10.6, 11.6 GB/s |

With a delay the aim is missed on an idle path: the clock thread and the receiver both wake from sleep, and the figure includes
both. The slowest 1% were 0.3 to 4 ms late on that busy machine. Spinning would help, but takes a core from the system under
test, so it was not built.

A late relay must not make a writer look bursty, so a writer's peak is counted at the kernel's time of arrival, not when the
relay reads the packet.

In the same runs, 1,000 nodes and 2,000 streams came up in 0.9 to 1.2 s, and eight streams carried 6.3 to 8.5 GB/s.
