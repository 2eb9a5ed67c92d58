# Idle cores at the ceilings

One writer and one server stop near 8 GB/s [with cores idle](../decisions/one-writes-timeline.md#what-bounds-the-rate-now), where the aim is 10. These runs ask why. **No change came of them.**

**Method.** 961c9766 on 32 virtual Zen 5 cores, on multicast, for 2.2 s each. The ceilings discard their bytes, so they are **not durable**. *Running* and *waiting* are mean numbers of the servers' and writers' threads,
from each one's `schedstat` over one second. Idle cores are from `/proc/stat`. Each row is one run.
Other work filled two cores throughout, and about six in the rows with a star. With those six busy, the plain cases gave 6.7 and 7.0 GB/s for the server, and 6.1 and 6.6 for the writer.

| Case | Writes in flight | GB/s | CPU s/GB | Median wait, ms | Running | Waiting for a core | Idle cores |
|---|---|---|---|---|---|---|---|
| Server\* | 8 | 3.4 | 2.87 | 9.1 | 9.7 | 0.2 | 15.8 |
| Server\* | 16 | 5.1 | 2.82 | 12.2 | 14.3 | 1.0 | 11.1 |
| **Server** | 32 | 8.2 | 2.72 | 15.2 | 21.3 | 3.2 | 8.7 |
| Server | 96 | 8.5 | 2.65 | 43.1 | 21.4 | 8.3 | 8.1 |
| Server, pinned | 32 | 7.5 | 2.54 | 16.2 | 18.4 | 6.4 | 10.9 |
| Server, pinned\* | 96 | 7.1 | 2.70 | 51.4 | 15.1 | 16.1 | 10.9 |
| **Writer** | 32 | 7.9 | 3.04 | 15.6 | 22.1 | 8.2 | 7.9 |
| Writer | 96 | 8.2 | 2.91 | 45.2 | 22.2 | 14.9 | 6.3 |
| Writer, pinned | 32 | 6.3 | 2.88 | 18.2 | 14.8 | 10.3 | 13.7 |
| Writer, 32 MB\* | 4 | 3.9 | 3.51 | 30.0 | 10.4 | 0.4 | 12.9 |
| Writer, 16 kB, under `perf`\* | 8,000 | 1.5 | 12.44 | 78.0 | 16.6 | 6.9 | 5.8 |

## What they show

- **A write's latency is not the bound at 4 MB**, so the log's gap is not either. Three times as many writes in flight gain 4%, which is within the noise, and no more threads run.
- **Threads wait while cores are idle.** With 96 in flight, the writer's case has 15 waiting beside 6 idle cores. So the kernel is slow to bring the two together.
- **Pinning loses.** Three groups of servers had six or seven cores each, and the writers the rest. A byte cost 5 to 7% less, and the rate fell by 8 and 20%. The writers' share included the two busy cores.
- **32 MB is bound by latency.** Hardly a thread waits for a core. The twelve servers' loops are switched in 20,000 times a second, and take 1.15 s/GB, against 0.71 at 4 MB.

This kernel has two settings that may explain the idle cores. `sched_sis_util`, which is on, shortens the search for an idle core as the machine fills. `sched_vcpu_pack` is 9, and we know only its name.
Both act on the whole host, so neither was changed, and **the cause is not proven**.

At these costs, 10 GB/s needs 27 busy cores for the server's case and 30 for the writer's. With no more busy cores than now, a byte must become 18 and 21% cheaper.

## Where the time goes

Cores, running and waiting, with 32 writes in flight:

| Threads | Server | Writer |
|---|---|---|
| Servers' loops | 2.6; 0.1 | 5.6; 1.2 |
| Receiving lanes | 4.7; 0.4 | 2.3; 1.3 |
| The store, mostly hashing | 4.5; 0.8 | 5.0; 3.2 |
| Voters | 1.7; 0.2 | 2.6; 0.6 |
| Writers' loops | 1.5; 0.5 | 0.7; 0.2 |
| Sending lanes | 4.1; 0.5 | 4.0; 1.1 |
| Making and hashing the bytes | 2.2; 0.5 | 1.9; 0.5 |

One server takes 3.9 cores for its 8.2 GB/s, without its voter, and the one writer 6.6 for its 7.9. The rest is their peers.
But each of the three servers' loops runs 86% of the time, and the one writer's runs or waits for as long. They may be the next bound.
