# Naming what is slow

## The problem

With one writer waiting 7 s and a server's link at 20 Mb/s, the status page said `healthy` and named nobody. Its only wait ran from a chunk's last packet, as servers see it.
A frame that is still in a writer's queue reaches no server, and writers avoid a slow server so well that it hardly shows in any sum.

## Who measures

| Option | |
|---|---|
| Writers serve metrics | Not built. Hundreds of short-lived programs would each need a port and a scrape. |
| Writers put their waits into offers | Not built. A writer that is held back sends none, and the cost would be for each chunk. |
| Reports in the log | Not built. It is the busiest part, and would show nothing just when it is the cause. |
| **One message a second to the voter in use, kept in its memory** | Chosen. `top` asks each voter. A write costs a few additions, and a program that ends within a second sends nothing. |

Servers measure themselves over 4 s: the lateness of their tick, one write at a time on each disk, the capacity that they tell writers, their NACKs and their three largest readers.
So one look is enough, and `top --json` need not wait for a second one. We did not use writers' views of servers: a key could then blame any server, and a writer's slow link makes all of them seem slow.

A program's own queue needed a call, `Client::report_queue`. A receiver that works off its spool has short waits for each write, and so has a series' writer whose 200 ms of memory are full.

## `health` keeps its meaning

We considered a new word for `health`. But scripts wait for `healthy` before they pull the next disk, any bulk copy is behind, and any beamline's key could then hold up all maintenance.
So JSON has `pace` beside it. People never see the one without the other: the line is `healthy, but a writer is behind`, and the page's badge turns red.

## What failed

All of these showed in the simulator, except the last two.

| First form | What happened | Now |
|---|---|---|
| A disk's time is the median of its last writes | Writers gave a slow disk four chunks and then none for over 5 s. The median stayed quick. | If a disk has fallen idle, its last write counts, provided that the others are busy. |
| The same for a port's capacity | It is forgotten within 2 s of being avoided. | The last values from when it was in use. |
| A server with under a quarter of the usual chunks is slow | Beside a slow server:7, the sound server:2 got 3 to 5%, since writers avoid whole groups. | That is said only if nothing else is named and no server is out of use. |
| One bar for ports | A writer at 20 Mb/s had two sound ports named. Their estimates followed its link. | The bars are stricter while a writer is behind. |
| Show what holds the writer | That writer said "log", since its proofs of a majority queued behind its data. | That is left out while most writers are well. |
| Under 30% of the usual is "avoided" | A sound real server got 29%. | 8%, unless its port is slow too. |
| The page's ingest is the growth of stored bytes | It fell to zero at each retirement. | It is what servers keep. |

## Measured

`scripts/repro/interfaces/top-names-what-is-slow` has eight real servers in namespaces and three writers at 18 MB/s in all, on a busy machine. `top` named nobody for 15 s before, and after each slowness it came to name nobody again.

| Made slow | Named, and nothing else, after |
|---|---|
| A server's port, 20 Mb/s | 8.2 s |
| A disk that is frozen 180 ms in 200 | 2.3 s |
| A process that is stopped as much | 3.0 s |
| A port that loses 20% | 3.2 s |
| A reader that reads flat out | 2.7 s |
| A writer's link, 20 Mb/s | 1.9 s |

That was one run, on a build from before the day's last changes to credit. **Five later runs all named something in the well phase**, with the machine's load at about 110 on 32 cores:

| Named | Why |
|---|---|
| A disk at 92 ms; a writer at 523 ms | A debug build shared its cores with two other clusters. The delays were probably real. |
| server:7, avoided, twice | It alone had an ext4 image, and the others tmpfs. The script now gives all the same. That this was the cause is not shown. |
| A port that "carries at most 1.58 TB/s" | A bug. A capacity that is being forgotten is still less than the others' none. It must now be under four times the usual load too. |

The script has not been run since that mend. That server had under 30% of the usual chunks for no known reason, so "avoided" may be named in a well cluster again.

## What is left

- A writer that has never reached a voter is unknown, and so is one that falls silent within its first second. A silent one is forgotten with its stream, after 30 s.
- Loss in what a server *sends* shows only as "avoided", and a slow voter's disk not at all.
- A port's figure is an upper bound: one of 2.5 MB/s showed as 4 to 15.
- Ports and avoidance are judged only from five chunks a second for each server.
- The judgement has been tried on eight servers only.
