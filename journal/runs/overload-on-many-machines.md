# Why goodput sank under overload on 40 machines

## The problem

With 160 servers on 40 virtual machines, goodput under a backlog was 80% of a short probe's by unicast, and 72% through relays, in the worst 2 s. Through relays the
mean was only 84%, and the read-back had not ended after seven minutes. Nothing collapsed, and we did not know the cause. The first step was `scripts/machines`, which
makes a run one command and samples every machine's processors, network and disk. It showed three faults of the system and two of the experiment.
[journal/runs/scale.md](scale.md#overload-and-an-outage-with-160-servers) has the final figures. Those below are chunks of 8 kB a second, from probes of 8 to 40 s.

## The capacity was that of the voters' machines

A copy reached its disk in 2 to 25 ms, but its outcome took 75 to 140 ms. The five machines that also voted used 1.5 to 1.6 of their 2 cores, which seems to be all that
their hosts allow, while the others used 1.0 to 1.1. Only about 0.5 of that was the voter. The rest went to the chunks of the four servers beside it. Through relays
those machines even received more than the others, up to 128 MB/s against a median of 94. So the whole cluster went at the pace of its five busiest machines, and shook with them.

| Option | By unicast | Through relays | |
|---|---|---|---|
| As it was | 97,000; 99,000; 106,000 | 77,000; 84,000; 85,000 | |
| A window of 150 ms instead of 50 | 100,000; 97,000 | | Our first guess. A longer queue at the same bottleneck gains nothing. |
| At least 32 open transfers instead of 8 | 86,000 | | |
| The window averaged over 200 ms | 103,000 | | Within the noise. |
| Machines that only vote | | | Not run. It is good advice for a large cluster, but seats move, and it would have changed the test. |
| **Writers avoid the servers on the voters' machines** | **130,000; 146,000** | **94,000; 92,000** | Chosen. |

Those last runs avoided them always, which would leave their disks empty. So writers do it only while batches wait 20 ms or more, not counting the wait that the disks report.
They also do it only if those servers are at most a fifth of all, so that a wrong diagnosis costs at most a fifth of the disks' speed. The code is `sender/log_relief.rs`.

## A queue in a writer's relay made servers look slow

That moved the bottleneck to the relays, and made the next fault plain. A probe gave 107,000, and within a minute of overload goodput had sunk to about 85,000. One server
took 2.3 times the mean, and the voters' machines had their data back.

A server that sees a standing queue takes the rate at which data arrives for its port's capacity. But a batch is 23 packets from one writer, so we take it that one crowded relay is enough
to make a whole interval late. A tenth of the servers estimated 80 MB/s or less, while most still had no limit. Writers called them slow, left them out and chose other groups,
and that cost outweighed both the bound on load and the relief of the log. We told the causes apart by having writers ignore parts of the servers' reports, for 40 s each:

| Writers ignore | Mean | Worst second after the first |
|---|---|---|
| Nothing | 89,000 | 76,000 |
| The capacities and loads | 100,000 | 75,000 |
| The shares, which pace them | 108,000 | 92,000 |
| All of these | 110,000 | 101,000 |

Ignoring them is no option on a real switch. But a port of 50 MB/s delays a batch of 200 kB by 4 ms, which is not worth avoiding. So **a port that has room is no longer slow for a
transfer that it carries within 10 ms**. A full port is avoided as before. In three runs since, no server took over 1.6 times the mean, and goodput was 94 to 100% of the probe's while every writers' machine had a backlog.

The estimates themselves are still too low, and their pacing still seems to cost about a tenth through relays. The proper cure is to ask that a standing queue show in the packets of more
than one writer. We have not tried it, since it changes congestion control for every workload.

## Every reader used the first relay

A client with no place in the fabric, which is every client outside a workload, sent everything through relay 0. During the read-back that relay sent 293 MB/s, and the other
fifteen nothing. We first blamed the read-back's 64 open reads, and raised that to 1,024 for small chunks. By unicast that took it from 56,000 reads a second to 114,000, but through relays the one relay stayed the limit.

Drawing one relay for each client was not enough either. Some of eight readers drew the same one, or a slow one, and in one run of twelve two of them got only 50 MB/s and had reads of 4 MB
refused as `busy`. Now each stream draws its own relay. Nine read-backs since took 4 s each, against 35 s at first and 11 to 37 s in between.

## Two faults of the experiment

- Each stage had writers of its own. So several sets wrote at once, and one that had finished hashed its payloads again beside the next. A workload can now have `writers.stages`.
- A probe on a separate, new cluster did not predict the run: once it gave 88,000 for a run that sustained 112,000. Another machine may lead, and the machines' memory is cold. The probe now runs on the same cluster, just before.
