# The log with 600 servers, and with few large chunks

**Problem.** `bench-log --servers 600` makes under half the decisions that 30 servers get, and half of a voter's thread goes to streams. The target
was 2.5 times the rate of f7c1d65. **It was missed: nothing below gained more than the noise.** [A later trace](log-in-cycles.md) found the bound.

Runs of 3 s on 32 virtual cores without AVX-512. The host was busy during most, so runs differ by a third.

| | Thousand decisions a second, busy host | Quiet host |
|---|---|---|
| f7c1d65 | 50, 51 | 65 |
| Records in arrays, hints for vacancies, a faster hash (6bab34d3, 72a135d5; kept) | 38 | |
| and a bounded rate of messages each way (b50d4242), one in 60 µs | 53, 48 | 66, 71 |
| the same in 30 µs, in 100 µs, or for outcomes alone | 44, 41, 59 | |
| servers' streams lent to three lanes, with no bound, 25 µs or 60 µs (a rough patch) | 44, 61, 66 | |
| voters' bulk streams served first and no gathering, with 60 µs | 48 | |

With 30 servers f7c1d65 made 118, and the third row 98 while its host was far busier. The arrays were kept because they take `malloc` and the
tree out of the profile, where they had a quarter of the thread. No rate shows that.

**Wrong guess.** Fewer messages should have halved a decision's cost. But entries stayed full and waits stayed near 60 ms, so the saturated voters
were probably batching as much already. The lanes are the best lead, at 1.7 cores a voter. The next step is a profile of the leader alone under this load, on quiet cores.

## Few large chunks

At 400 chunks of 4 MB a second nearly each has its own entry: a round of heartbeats, an append, five fsyncs and the news of the commit.

| One run each | All voters, CPU s/GB | Chunks an entry | Median wait |
|---|---|---|---|
| No spacing | 0.88 | 1.1 | 13.7 ms |
| No reply to the news of a commit (7241ea73) | 0.87 | 1.1 | 14.5 ms |
| and entries spaced by the rate of bytes (8a41ad55; kept) | 0.80 | 1.1 | 12.3 ms |
| and instead 6 ms between entries while large writes overlap (f05eb41e) | 0.62 | 2.4 | 18.7 ms |

The last did not slow a flat-out writer on that machine, which was short of processors at 4 GB/s. A writer with 128 MB in flight at 8 GB/s
has only 16 ms for each write, so it would pay. 7988d7f8 removed it, with the silent commits and the bound on messages.
