# A table of 100 million records, and the rate of healing

Single runs at about 4e4cf8a0, **on tmpfs, with every process sharing four cores** of a busy Zen 5. The records are rows of a real table of 5.0 GB, with no chunks behind them.
To save memory, a patch filled one voter's table and gave the others hard links to its files. A new voter's copy is its own.

## Finding one server's chunks

`chunkcast bench-log --records 100000000 --rate 1000 --seconds 2 --dir /dev/shm`

All five voters searched at once, and took **11.5 s**. Each used 7.6 to 10.3 s of processor time, so the four cores were the bound.

| By arithmetic, for a voter with six cores | A billion | Ten billion |
|---|---|---|
| Its processors | 15 s | 2.5 min |
| A disk of 2 GB/s | 25 s | 4 min |

So 45 s for a billion needs two free cores and 1.1 GB/s. The server that was looked for held few of the records.

## A new voter

`scripts/old-log replace 100000000 --dir /dev/shm --fabric multicast --set writers.chunks_per_s=100 --set writers.count=2`

| | The search, beside the copy | From the kill until a new voter votes | Longest stall | Frames lost |
|---|---|---|---|---|
| Beside a compiler on the same cores | 24 s | 59 s | 44 ms | 0 |
| With the leader frozen 7 s and 30 s after the kill: two elections | 18 s | **35 s** | 251 ms | 0 |

Two seconds of each are `repair_after_s`. The space in use, sampled every 5 s, never fell, so neither election began the copy again. It moves 150 MB/s:
by arithmetic 5.5 minutes for a billion records, and 55 for ten billion. No server took more than 301 MiB.

## Healing

`chunkcast bench workloads/heal-small.toml --fabric multicast --dir /dev/shm`, cut down to 200,000 chunks of 1 kB, in a table that has only those.

| | Copies a second | The busiest voter's thread, µs for each |
|---|---|---|
| 4e4cf8a0 | 25,000 | 18 |
| The leader asks once for each record (bf31aa5a) | 28,000 | 13 |

**100,000 a second has not been shown.** The four cores were nearly full, at about 115 µs a copy, so by arithmetic that rate takes twelve, and 1.3 of them in the leader's two threads.
The one run on 32 cores was cut off after a minute, before its report. Its dead servers came back with their copies, whose freeing is probably what took so long. The workload now wipes them.
