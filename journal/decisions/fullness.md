# Knowing which servers are full

**Problem.** A server knew that it was full only from a refused write, and forgot after 500 ms. So a full, idle cluster looked healthy, and with
60 of 600 servers having room one writer lost 1,144 of 1,248 frames in the simulator. The file system's figures do not help either: a server
keeps the files of retired runs to overwrite them, and `disk_gb` may be far less than the disk.

**First step.** The store measures its own space four times a second, counting what recycling and compaction will bring back, and the server is
full for as long as that says so. It then refuses the offer instead of the finished chunk. That alone took the loss to 0.

**Who else needs to know.** `status` and the leader's choice of voters need every server's figure, and writers need the list of full servers.

| Option | Weakness |
|---|---|
| A flag in the map, through the log | Disks near the limit flip often, and each flip is a log entry and a map for everyone, just when the voters' own disks may be full. It carries no figures. Not built. |
| Only the refusals that writers get | Each new writer finds out by wasted transfers, and then probes 540 servers twice a second. `status` would have to ask every server. |
| **Reports to the leader, and its list to the writers** | It is advice that may be a few ticks old, so a server must still refuse by itself. |

**Choice.** The last. A server reports at most once a second, and at once when it becomes full or has room again. Nothing is stored.

**Figures.** In the simulator, with processors free: 600 servers on 25 Gb/s links, of which 540 that do not vote become full after 1 s; frames of 4 MB; one run each.

| Writers | Frames a second | Lost | p99, ms | Writers' bytes per byte |
|---|---|---|---|---|
| 4 | 624 | 0 of 3,744 | 120 | 1.18 |
| 16 | 2,500 | 0 of 10,000 | 163 | 1.88 |
| 16 | 5,000 | 0 of 14,997 | 402 | 2.06 |

**What is left.** Few groups then have three members with room, and writers crowd into those before they fall back on unicast, which is what the
waits and the extra bytes show. Groups are not redrawn around full servers.

**A wrong guess.** We expected the list to save frames. For one writer that was running already it changed nothing, since that writer had learnt the
same from refusals. What it saves is the finding out, and the probes.

## When a write gives up

A write to a wholly full cluster used to wait for its whole timeout, 10 s by default, although the client had the voters' list and knew at once.

| Option | Weakness |
|---|---|
| Refuse at once | A cluster that retires just in time is often full for a moment. Every such moment would fail frames that it could have stored. |
| Refuse at once when the cluster has been full for some time | A new client does not know for how long. And a series that starts just before a retirement loses its first frames. |
| **Each write waits through 2 s of unbroken fullness** | A user waits 2 s for an answer that was known at the start. |

The last was chosen, on paper. A frame that has waited for 2 s is lost already, so the rule cannot cost one.

## The time left

It was worked out from the free space. A voter sets its reserve aside just after its server's first measurement, so an empty, idle server looked
19 s from full. It now follows the space that chunks use, which neither a voter nor a neighbour on the file system changes.
