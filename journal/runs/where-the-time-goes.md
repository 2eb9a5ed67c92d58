# Where the time goes, at 3e015efd

The main job at full size is 400 GB/s into 96 servers. Only the simulator has such links and disks. So it was run twice: whole in the simulator, and on 96 real
machines whose tunnelled network carries a fortieth of that.

## The question for separate machines

The code had never run on more than 24 separate servers with this transport. With the target's 96 and its mix of sizes, where does a write's time go, and which machines finish last?
One machine cannot say, since 96 servers fill its cores. The smallest cluster that can has 96 machines for servers, and one machine of writers for every three.

## The table

| | Simulated, full size, one run | 96 real servers, three runs |
|---|---|---|
| The job | 598 GB fall due within 1.5 s at 250 writers. A rack and then the leader lose power. 300 readers | 80 GB flat out from 64 writers on 32 machines, by unicast. No faults or readers |
| **The limit** | **1.5 s** | **7.9 s**, or 13.0 s for the slowest machine's equal share |
| **It took** | **over 3.5 s**: 206 GB/s, and 55% of the frames were over 0.5 s late | **32.5, 22.9 and 37.6 s**. Seconds 2 to 10 ran at 6.9, 7.7 and 7.7 GB/s, against a limit of 10.1 |
| Half the writers had finished | 2.13 s | 11.7, 10.3 and 10.5 s |
| 90% had | 2.25 s | 14.0, 14.1 and 12.9 s |
| The last had | Two had not when the run ended at 3.5 s | 32.5, 22.9 and 37.6 s |
| The long tail | over 1.25 s | 18.5, 8.8 and 24.7 s |
| One write: the typical, and the slowest 1% | 607 and 2,520 ms from when it was due; 413 and 1,057 ms from the call | 195 to 209 ms, and 1,120 to 1,430 ms |
| Its phases | | Of a mean 260 to 294 ms: 11 from a copy's last byte to its fsync, 98 to 113 from there to its outcome, and about 150 to send it |
| Writers, up to the 90% | The event loop computed for 71% of the time, and half of that was reading statuses. Waiting writes were held by the servers' windows for 85% of the time, by their own link for 5%, by disks for 1%, and never by the log | Of 4 cores, 1.6 were busy and the host took 0.3 to 0.45. The client's thread used 0.7. They sent 660 to 760 MB/s, where plain TCP sent 950 |
| Servers, up to the 90% | The event loop computed for 2.6 s of 3.5. Datagrams and their control bytes took 57% of that, and the data's bytes 20% | Of 2 cores, 1.0 to 1.2 were busy, of which chunkcast had under 0.3. The disk was busy a third of the time |
| Voters | The thread computed for 2.5 s of 3.5, and 42% of that was writing to streams | 0.12 to 0.16 of a core |
| Why the last were last | **More work.** They are the fastest writers, at up to 19.8 GB/s. Their loops were full, with 67% of the time in statuses and 3% in data | **Slower machines.** Their hosts took 2.1 to 2.5 of their 4 cores, so they sent 220 to 360 MB/s |

A write has no phases that all machines pass together, so the machines' times are for the whole job, and the phases are those of single writes.

## How the limits were counted

**Simulated.** No part of the hardware is full at 400 GB/s, so the job can end when its last frame is due. With a rack off, the disks write 2,112 GB/s and need 1,200. The servers' links carry
4,400 GB/s and need 2,400 six wide. The busiest writer needs 19.8 of its 25 GB/s.

**Real.** With no multicast a writer sends three copies, 241 GB in all. Plain TCP from each writers' machine to nine servers' machines, all at once for 10 s, carried 30.4 GB/s in all and 582 MB/s from the slowest.
The disks wrote 957 MB/s or more each, and needed 250.

## What to do about it

- **Give the loops less to do.** In the simulator nothing waits for hardware. The servers' loops are full of small datagrams, so their windows hold the writers back, and a fast writer spends two thirds of its time on
  statuses: 42 messages a chunk. Credit and progress once for each writer and server would remove most of both. The simulator charges [too much for those messages](../decisions/simulated-processors.md), so that must be corrected first and apart.
- **Faults cost 0.4 s of the 1.5.** Goodput fell to under 20 GB/s for 0.2 s when the rack went, and again when the leader did.
- **Send once.** On real machines the writers' links were the limit, at 3.1 bytes a byte. A writer's frames cannot move to another machine, so sending less is the only cure for that tail.
- **An outcome takes nine times as long as an fsync,** on voters that are nearly idle and a round trip of 2 ms. That span includes waiting for the slowest of the three copies. We did not measure how much of it that is.

## The method

```sh
CHUNKCAST_LOG=bottlenecks=info chunkcast bench national-lab.toml --fabric sim --json --history h.jsonl
scripts/machines flat-out lab --runs 1 --set duration_s=40 --set writers.stop_after_gb=80 --set writers.in_flight=8 \
    --set 'writers.sizes=[[120000,0.25],[1200000,0.2],[4000000,0.45],[16000000,0.1]]'
```

Times of writes and writers come from the histories. The simulator's shares come from its log of bottlenecks, whose loop times include the cluster's start. The real shares come from the script's samples of `/proc`, and the
phases from the servers' `stored_seconds` and `decided_seconds`. The real machines were virtual, with seven voters and an MTU of 9,000, and their tunnels used their own cores. Their speeds differ by a factor of two or more.
All 65,478 real writes were acknowledged and read back, with no violation.
