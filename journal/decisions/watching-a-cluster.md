# Watching a cluster

**Problem.** Operators need metrics, a page and a test of the network. A server's one thread handles every packet, and
600 servers must still fit on one machine. The options were weighed on paper; only the choices were built.

## Counting

| Option | Against it |
|---|---|
| A registry of atomic metrics in the cores | Shared state in cores that the simulator replays |
| Ask the core at each scrape | A stuck core hangs the very check that should report it |
| **Plain fields, copied out five times a second** | A scrape is up to half a second old |

The age of the copy is the liveness check. HTTP is hyper on a single-threaded runtime, so it takes one thread in each of
600 processes. It was first `httparse` on a blocking thread, in the belief that a runtime would add threads. There each
idle connection held up the next request by half a second: `/live` took 12.8 s behind 25. Now 64 connections are served
at once, for 10 s each, and one more closes the oldest.

## Reaching 600 servers

| Option | Against it |
|---|---|
| Counts ride on pings to the voters | Load on the log's path while nobody looks, and nothing to see without a leader |
| The page scrapes each server | Needs 600 open HTTP ports, with no keys |
| **One sealed datagram, answered with the vitals** | Two more kinds of packet |

Sent to a group and padded, the same datagram is `doctor`'s test of multicast and of the MTU. It travels in the class of
control packets, so it does not test the queue that data waits in. The kernel would fragment it where it refuses a writer's
batches, so `doctor` also asks for each route's MTU. With 600 servers under load, `doctor` took 0.7 and 1.0 s, and the page's
process used under a second of CPU in 40.

## What it costs

`flat-out.toml` for 3 s, real multicast, tmpfs, before and after 39ca28e, in MB/s. The machine was shared and overloaded.

| Order of runs | Chunks | Before | After |
|---|---|---|---|
| Always the old one first, while a build ran | 4 MiB | 2,592; 1,569; 1,791 | 2,369; 1,472; 1,413 |
| | 8 kB | 162; 126; 157 | 129; 124; 119 |
| Each first in turn | 4 MiB | 1,873; 1,931; 1,600; 1,921 | 1,730; 2,366; 2,045 |
| | 8 kB | 113; 118; 125; 127 | 116; 120; 120; 122 |

The first series lost all six pairs, so it was repeated in balanced order. There small chunks lost 1% and took 3% more CPU, and
large ones varied more between runs than between binaries (time cut off the last run). A cost of a few percent is not ruled out.

## What it found

- Our first histograms had no `+Inf` bucket, which Prometheus needs for quantiles: the library's way to name it had changed.
- `status` said `degraded` for ever once a drained server was switched off.
- **Open:** with 600 servers on one relay, the p99 wait for verdicts leapt to about 1.9 and 1.0 s, in two runs of two, as a dead rack was fenced and some
  580 copies were rebuilt. Fsyncs were as quick as before, and the leader stayed. The cause is not known. It is the peak in
  [the screenshot](../../docs/guide/status.png).
