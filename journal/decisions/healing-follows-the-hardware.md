# Healing and scrubbing follow the hardware

## The problem

A campus server holds about 425 TB. To rebuild one in two hours, each survivor must take 0.5 GB/s. In `campus-rebuild.toml` each took
56 MB/s: the default rate was 100 MB/s on any link, and a turn beside writers was one chunk, whose time is all latency. At 8 MB/s a
routine scrub would have needed 20 months.

## The options

Simulated, one seed, with 40 GB/s of writes into 24 servers of which four die. Processors are free, so that only links and disks count.
No run lost a frame. Each row adds to the one before.

| | MB/s for each survivor | p99 of writes, ms |
|---|---|---|
| 100 MB/s, turns of 2 MiB | 56 | 11.3 |
| The rate is 8% of the link | 160 | 11.2 |
| A turn is what the last would finish in 20 ms, up to 32 MiB | 391 | 12.9 |
| Up to 64 MiB, and the leader's advice follows each server's progress | 375 | 12.5 |

The last step seems to gain nothing, but the report's figure then ran from the first rebuilt copy to the very last. A trace of every turn in that run
shows 28 GB in 2.3 s, evenly shared, which is **610 MB/s** a survivor; at a quarter of the load it shows 920. Turns of 32 MiB in 20 ms cannot
pass 420. A backlog three times as long still reported 376, and 20 servers in ten racks reported 256. We guessed that only some racks were given
work, which the trace refutes. The log's count also rises when a writer replaces a silent holder, so the report's time probably included the wait for
the fence, which is a third of these short runs.

The report now counts only the time in which chunks are short of copies. With that, and with processors at their fitted costs, the workload loses no frame at a p99 of 49 ms,
and rebuilds **312 MB/s** a survivor. That misses the target, and the trace's 610 holds only for free processors. Turns of 40 ms gave 368 at the same p99, on one seed, and were not taken.
By reading, two limits remain: a server rests three times as long as its turn, so it would have to fetch 2 GB/s within one; and while its data path is busy, its rate is capped at 500 MB/s.

On real processes, `rack-rebuild.toml` lost no frame in two runs, and its ten survivors rebuilt 301 and 217 MB/s together, in a debug build on four cores.

Slower hardware is not hurt. `rebuild-under-load.toml` rebuilt 559 MB/s before and 557 after, with a p99 of 14.6 and 14.9 ms.
With 100 Gb/s links before disks of 300 MB/s, it gave 196 and 279 MB/s, with a p99 of 45 and 41 ms.

Not built:

- **No rate at all, only turns.** A server that no writer uses does not rest, so a few hundred of them would fill the uplinks with TCP.
- **A turn's size from the link.** A fast link before a slow disk would queue 100 ms of work ahead of a write.

## A wrong result on the way

With processors that cost time, larger turns first doubled the p99 of writes, from 61 to 130 ms, for only 90 MB/s a survivor (at a quarter
of the load). The simulator still did all TLS on the event loop. With stream lanes in the model, the same run gave 203 MB/s and 18 ms.

## Scrubbing

The routine rate is what the server holds divided by a week, and 8 MB/s at least. It yields to a quarter under heavy ingest, so a walk
ends within four weeks. For 425 TB that is 700 MB/s, or 6% of the disks' speed. Small copies count as 32 KiB against the floor only, or 4 TB
of 4 kB chunks would still take 47 days. These are by arithmetic.
